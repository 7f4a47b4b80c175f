# A decimal in a struct or an array was divided as an integer

Script: `tests/bugs/sql/bug_decimal_of_selector_loses_places.py`. Found by an independent test of this round's fixes. It came with the fix
of [sql-unsigned_division_keeps_decimals](sql-unsigned_division_keeps_decimals.md), and was in no release.

**How it showed.** `selector_last(n::decimal(10), time)['value'] / 4` was 2 for 2.5.

**Cause.** The search for a cast in the query stopped at any value that was no decimal itself.

**Fix.** It goes on through structs, lists and maps that hold one. No cost.

**Tests.** The script.
