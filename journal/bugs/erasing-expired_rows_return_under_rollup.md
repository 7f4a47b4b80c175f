# Expired rows came back under a rollup

Script: `tests/bugs/erasing/bug_expired_rows_return_under_rollup.py`. Found by an independent test of erasing and retention, before this round's
fixes.

**How it showed.** `table retain 1d --now` and then `forever` showed all 10 expired rows again, if the table was newer than the rollup.

**Cause.** Any table made since the last closing was taken for one that has lost no rows, and its time was opened.

**Fix.** A table counts as new only if it has never had a period of its own. The same mistake could be reached through the database's period, so
making that shorter now ends the newness of all its tables. No format changes.

Still open: rows of a new table that aged past the database's unchanged period since the last closing, which is up to an hour's worth, show again when
the table gets its first, longer period. They are still stored and the rollup still agrees with them. The catalog cannot tell that table from an empty
one which is about to take its history.

**Tests.** The script, and `a_table_that_a_period_has_cost_rows_is_not_reopened` in `crates/catalog/tests/catalog/rollups.rs`.
