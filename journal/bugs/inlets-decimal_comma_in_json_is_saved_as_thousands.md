# Decimal comma in json is saved as thousands

Found by an independent tester of 0.9.0.

**How it showed.** A reading that a device sends as the JSON text "1,250", with a decimal comma, is saved as 1250, and nothing is set aside.

**Cause.** src/client/subscribe/rows.rs, `Table::add`, calls the loader's `value::read` with `Decimal::Point`, which takes commas for marks of thousands. The loader does so only after it has surveyed the file.

**Fix.** Text with a comma is a number only if the comma cannot mark a fraction. That holds for Sparkplug's text too. "1.250" is JSON's own form, and stays 1.25.

**Cost.** "1,250" is set aside also where it meant thousands.

**Test.** `tests/bugs/inlets/bug_decimal_comma_in_json_is_saved_as_thousands.py`.
