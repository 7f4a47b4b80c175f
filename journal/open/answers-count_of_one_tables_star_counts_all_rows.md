# A count of one table's `*` counts all rows

Script: `tests/bugs/answers/bug_count_of_one_tables_star_counts_all_rows.py`. Found by a tester of clients and SQL, by trying siblings of a fixed bug.

**How it showed.** `count(alarm.*)` after a left join was 1 for a turbine without alarms, and `count(DISTINCT alarm.*)` was 1. 0.8.0 has it too.

**Cause.** The planner makes a constant of the `*`, and `crates/sql/src/parse/clauses.rs` refuses only a bare one under `DISTINCT`.
