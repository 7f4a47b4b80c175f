"""`to_timestamp` refuses written text that ends with CET, unless all its patterns end with `%Z`. A column of such text is then an hour early.

Kind: wrong
Promise: "In a time, `CET`, `EET`, `MET` and `WET` are fixed offsets" (crates/sql/README.md), and a query that 0.9.0 answers is still answered
Takes: plain use
Shows: always. The refusals are new since 0.9.0, and the early hour is what is left of column_of_text_reads_cet_an_hour_early.
Trigger: a pattern has the letters `CET` themselves, or a second pattern is for text without a zone. The controls have `UTC`, or one pattern.
Expected: the text is read by its pattern, and 10:00 CET by `%Z` is 09:00 in UTC.
Cause: `as_offsets` in crates/sql/src/mend/abbreviations.rs puts `+01:00` in the place of the name in any call that gives a time, so the text no
    longer fits. It spares, and `in_values` mends, only a call whose patterns are all written and all end with `%Z`.
Fix: leave the text of a call with patterns alone, and mend the name where a pattern's `%Z` reads it.
Siblings: `to_date`, and a pattern that is a column.
"""

from dialect_rig import START, Case, judge

TEXT, FORM = "'2025-07-01 10:00:00 CET'", "%Y-%m-%d %H:%M:%S"
NINE, TEN = 1_751_360_400, 1_751_364_000
EPOCH = "SELECT extract(epoch FROM to_timestamp({})) FROM log"
LETTERS, DAY = EPOCH.format(f"{TEXT}, '{FORM} CET'"), f"SELECT extract(day FROM to_date({TEXT}, '{FORM} CET'))"
cases = [
    Case("letters", LETTERS, LETTERS.replace("CET", "UTC"), [(TEN,)]),
    Case("to_date", DAY, DAY.replace("CET", "UTC"), [(1,)]),
    *(
        Case(f"two patterns, {name}", EPOCH.format(f"{text}, '{FORM} %Z', '{FORM}'"), EPOCH.format(f"{text}, '{FORM} %Z'"), [(NINE,)])
        for name, text in {"written": TEXT, "column": "seen"}.items()
    ),
]
judge([f'log seen="{TEXT[1:-1]}" {START}'], cases)
