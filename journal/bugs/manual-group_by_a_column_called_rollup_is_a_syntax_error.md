# Group by a column called rollup is a syntax error

Found by an independent tester of 0.9.0.

**How it showed.** The manual's query for the space of each rollup is refused, since no column called `rollup` or `cube` can be named in `GROUP BY`.

**Cause.** The parser takes both words for keywords without looking for the bracket.

**Fix.** They are keywords only before a bracket or after `WITH`.

**Cost.** None.

**Test.** `tests/bugs/manual/bug_group_by_a_column_called_rollup_is_a_syntax_error.py`.
