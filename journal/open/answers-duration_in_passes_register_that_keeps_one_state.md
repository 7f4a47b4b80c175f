# `duration_in` passes a register that keeps one state

Script: `tests/bugs/answers/bug_duration_in_passes_register_that_keeps_one_state.py`. Found by a tester of clients and SQL, by trying siblings of a fixed bug.

**How it showed.** Eight hours of running came to 24, when the codes were joined to a view or a subquery with one state. 0.8.0 refused those two forms. `EXISTS`, `= ANY` and `NOT IN` are wrong in both releases.

**Cause.** `keeps_one_state` in `crates/sql/src/courses/picks.rs` goes only into inputs that have the time, and `part_on` drops most conditions with a subquery.
