# A list of decimals gained false digits

Script: `tests/bugs/postgres/bug_list_of_decimals_gains_false_digits.py`. Found by an independent tester of the fixes to PostgreSQL's port.

**How it showed.** 1234567.89 became 1234567.8899999998, and a `DELETE` took listed rows.

**Cause.** Only the cast of one float went by its text.

**Fix.** The items of a written or bound array are cast one by one, also to dates. Other lists of floats go by their texts.

**Tests.** The script.
