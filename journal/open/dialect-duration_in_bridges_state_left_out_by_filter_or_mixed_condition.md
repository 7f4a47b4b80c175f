# Duration in bridges state left out by filter or mixed condition

Found by an independent tester of 0.9.0.

**How it showed.** A fault that a `FILTER`, or a condition with a second field, leaves out still counts as running time, though the same in `WHERE` alone does not.

**Cause, as the tester read it.** crates/sql/src/courses/states.rs, `with_every_state`, looks only at the aggregate's input and never at a call's own filter, and kept.rs, `goes_by_state`, passes over a term that names the state beside any other field.

**Attempts.** None yet.

**Test.** `tests/bugs/dialect/bug_duration_in_bridges_state_left_out_by_filter_or_mixed_condition.py`.
