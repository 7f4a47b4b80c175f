# A column whose type was mended broke LATERAL and WITH RECURSIVE

Script: `tests/bugs/sql/bug_retyped_column_breaks_lateral.py`. Found by an independent test of the SQL fixes, during this round.

**How it showed.** With `ifnull(u, 0)` or `lag(n, 1, 12.0)` as the outer column, a panic about join keys or a 400. Release 0.5.0 answered.

**Cause.** The planner notes a column's type in each outer reference and in a recursive query's work table. Rules that change the type told
only the subqueries of expressions.

**Fix.** `mend/retype.rs` also tells the lateral subqueries on the right of a join, and rebuilds the work table from the first rows. The
recursive step is then cast to their types.

**A wrong first try.** That cast alone would cut the fractions off `d * 0.5`, which the planner had allowed while it took `ifnull(u, 0)` for a
float. So where the step gives fractions, the first rows become DOUBLE. Looking for floats alone still rounded `d / 8`, which is a decimal.

**Cost.** Another walk of a subquery whose types have changed.

**Tests.** The script, with and without `--control`.
