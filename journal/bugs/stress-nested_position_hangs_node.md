# 32 nested calls of `position` stopped the whole node

Script: `tests/bugs/stress/bug_nested_position_hangs_node.py`. Found by an independent test of crashes, hangs and memory, before this round's fixes.

**How it showed.** A query of under 500 bytes kept the node from answering anything.

**Cause.** There were two, each doubling at every level. The parser reads the inside of `position(…)` as `a IN b`, and then again as a call.
And the planner names a function that is called by an alias after its arguments, whose text holds their own names again.

**Fix.** `parse/position.rs` tells the two forms apart on tokens, so the parser sees only calls. A call by an alias inside four others is
given the function's own name. That changes the default name of such a column.

**Tests.** The script, and `the_largest_queries_that_are_admitted_work` in `crates/sql/tests/sql/limits.rs`.

**A wrong guess.** With the parser mended, the script still hung. Nested `strpos` did not, which led to the alias. The script's author had
seen only the first cause. The second needs no `position`: 30 nested calls of `pow` did the same.

**Not taken.** Treating only the form with a comma as a call leaves others that fail the first reading and pass the second, such as
`position(x OR a IN (1))`.
