# Duration in bridges state left out by filter or mixed condition

Found by an independent tester of 0.9.0.

**How it showed.** A fault that a `FILTER`, or a condition with a second field, leaves out still counts as running time, though the same in `WHERE` alone does not.

**Cause.** Only conditions of the state and of tags were lifted, and only on the rows' way.

**Fix.** One rule, in `courses/leaving.rs`, for `WHERE`, `ON` and `FILTER`: a reading ends a state if a condition that names the state leaves it out. It may name other fields too.

**Attempts.** Taken to the letter, the rule would end a state at each repeated reading that `state <> lag(state)` leaves out. So a test against a window's value still only picks points.

**Cost.** Such a query reads the range's rows.

**Test.** `tests/bugs/dialect/bug_duration_in_bridges_state_left_out_by_filter_or_mixed_condition.py`. `tests/clients/test_meanings.py` has its siblings.
