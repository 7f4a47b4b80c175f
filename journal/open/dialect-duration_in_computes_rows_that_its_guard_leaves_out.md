# Duration in computes rows that its guard leaves out

Found by an independent tester of 0.9.0.

**How it showed.** Beside `duration_in`, a condition that guards a division or a cast no longer does, so the query gets "Divide by zero" or a cast's error.

**Cause, as the tester read it.** crates/sql/src/courses/states.rs, `with_every_state`, takes the condition off the rows' way, and makes it a `FILTER` of the other calls and an `AND` after the state. Their arguments, and the columns of subqueries and views below, are then computed for the rows that were left out.

**Attempts.** None yet.

**Test.** `tests/bugs/dialect/bug_duration_in_computes_rows_that_its_guard_leaves_out.py`.
