# A count of one table's `*` counted all rows

Script: `tests/bugs/answers/bug_count_of_one_tables_star_counts_all_rows.py`. Found by an independent tester of SQL's answers.

**How it showed.** A turbine without alarms had one.

**Cause.** The planner takes `count(t.*)` for `count(*)`.

**Fix.** It gets 400 where those differ: under `DISTINCT`, and for the optional side of a join.

**Tests.** The script.
