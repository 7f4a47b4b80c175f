# A change of retention reopened time whose raw rows were gone

Script: `tests/bugs/erasing/bug_closed_time_reopens.py`. Found by an independent test of erasing and retention, before this round's fixes.

**How it showed.** A late line got 204, and replaced a bucket of 10 rows with 1.

**Cause.** Once a younger rollup was dropped, the table counted as new again.

**Fix.** [A table that has had a period](erasing-expired_rows_return_under_rollup.md), or has a closed time of its own, is never new.

**Tests.** The script, and `a_table_that_a_period_has_cost_rows_is_not_reopened` in `crates/catalog/tests/catalog/rollups.rs`.
