# Subqueries of two series were taken for one

Script: `tests/bugs/answers/bug_subqueries_of_two_series_are_taken_for_one.py`. Found by an independent tester of SQL's answers.

**How it showed.** March had 28 days.

**Cause.** DataFusion compares scans by name, and all calls of a table function had one.

**Fix.** The scan's name has the arguments in it.

**Tests.** The script, and `crates/sql/tests/sql/rewrites.rs`.
