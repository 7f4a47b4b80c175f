# Duration in bridges code left out after left join

Found by an independent tester of 0.9.0.

**How it showed.** A code that the register lacks ends a state after `JOIN`, but counts as running time after `LEFT JOIN … WHERE`, which gives the very same rows.

**Cause, as the tester read it.** crates/sql/src/courses/kept.rs, `Keeper::joined`, notes the looked-up field as `key` only for an inner join. Without it, `with_every_state` takes the NULL from the register for a row that lacks the field, and so for no point.

**Attempts.** None yet.

**Test.** `tests/bugs/dialect/bug_duration_in_bridges_code_left_out_after_left_join.py`.
