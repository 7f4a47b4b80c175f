# `first_value` beside `last_value` mixed tied rows

Script: `tests/bugs/sql/bug_tied_rows_mixed_by_two_spellings.py`. Found by an independent test of SQL, before it was fixed in this round.

**How it showed.** One device's id came with another's reading.

**Cause.** Of tied rows, DataFusion's `first_value` keeps the first, and its `last_value` the first or the last by the type and the
grouping.

**Fix.** After push-down, `mend/ends.rs` turns each ordered `last_value` into `first_value` in the reverse order.

**Tests.** The script.
