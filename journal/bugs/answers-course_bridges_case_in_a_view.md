# A course bridged a `CASE` in a view

Script: `tests/bugs/answers/bug_course_bridges_case_in_a_view.py`. Found by an independent tester of SQL's answers.

**How it showed.** Eight hours of 60 kWh came to 1,440.

**Cause.** Only the call's own argument was searched for a `CASE`.

**Fix.** The value is followed down to its table, and each step is searched. Such a query gets 400.

**Tests.** The script, and `crates/sql/tests/sql/historian.rs`.
