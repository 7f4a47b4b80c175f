# A course refuses a condition that leaves all states

Script: `tests/bugs/answers/bug_course_refuses_condition_that_leaves_all.py`. Found by a tester of clients and SQL, by comparing with 0.8.0.

**How it showed.** `duration_in` got 400 under `($1 IS NULL OR state = $1)` with NULL, and `increase` under `time <> ALL (…)`. 0.8.0 gave the right figures.

**Cause.** `part_on` in `crates/sql/src/courses/picks.rs` drops a branch that is always true, and `picks_instants` in `hidden.rs` does not know arrays.
