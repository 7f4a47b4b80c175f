# Group by a column called rollup is a syntax error

Found by an independent tester of 0.9.0.

**How it showed.** The manual's query for the space of each rollup is refused, since no column called `rollup` or `cube` can be named in `GROUP BY`.

**Cause, as the tester read it.** The parser takes ROLLUP and CUBE at the start of a key of `GROUP BY` for keywords without looking for the `(` (from its behaviour; a guess at sqlparser's `parse_group_by_expr`). tests/clients/test_manual.py does not run this page.

**Attempts.** None yet.

**Test.** `tests/bugs/manual/bug_group_by_a_column_called_rollup_is_a_syntax_error.py`.
