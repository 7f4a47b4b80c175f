# An outer join lost a count of no rows

Script: `tests/bugs/reports/bug_outer_join_loses_count_of_no_rows.py`. Found by an independent tester of loaders, exports and reports.

**How it showed.** A device without alarms found no partner.

**Cause.** A plain `ANY` in such an `ON` was left to DataFusion, which has no row where nothing matches. That is right only if the row would
be NULL.

**Fix.** Any other is refused, with the advice to test it in a subquery, as `ALL` is.

**Tests.** The script, and `crates/sql/tests/sql/rewrites.rs`.
