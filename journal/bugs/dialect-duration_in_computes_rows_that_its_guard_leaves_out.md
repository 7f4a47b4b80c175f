# Duration in computes rows that its guard leaves out

Found by an independent tester of 0.9.0.

**How it showed.** Beside `duration_in`, a condition that guards a division or a cast no longer does, so the query gets "Divide by zero" or a cast's error.

**Cause.** Expressions above a lifted condition were computed for the rows that it leaves out.

**Fix.** One that may fail is computed only where the condition passes: in a subquery's columns, in later conditions, in the state and in other calls.

**Cost.** A `CASE` around each such expression.

**Test.** `tests/bugs/dialect/bug_duration_in_computes_rows_that_its_guard_leaves_out.py`. `tests/clients/test_meanings.py` has its siblings.
