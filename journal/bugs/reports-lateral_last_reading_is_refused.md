# Each device's last reading by `LATERAL` was refused

Script: `tests/bugs/reports/bug_lateral_last_reading_is_refused.py`. Found by an independent test of 0.8.1.

**How it showed.** `LATERAL (… LIMIT 1)` got 400, with a dump of the planner's insides.

**Cause.** Only a scalar subquery of this form became a join.

**Fix.** `mend/subqueries.rs` makes the same join of both, with any number of columns. Other limits are refused with the remedy.

**Tests.** The script, and `a_lateral_subquery_gives_the_first_row_that_matches` in `crates/sql/tests/sql/time_series.rs`.
