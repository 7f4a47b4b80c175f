# Duration in bridges code left out after left join

Found by an independent tester of 0.9.0.

**How it showed.** A code that the register lacks ends a state after `JOIN`, but counts as running time after `LEFT JOIN … WHERE`, which gives the very same rows.

**Cause.** The field that looks the state up was noted only for an inner join.

**Fix.** It is noted for any join.

**Cost.** None.

**Test.** `tests/bugs/dialect/bug_duration_in_bridges_code_left_out_after_left_join.py`.
