# With query differs between its uses

Found by an independent tester of 0.9.0.

**How it showed.** A large `WITH` query has other rows at each of its two uses, so "the hour whose total is the greatest" is no hour at all.

**Cause, as the tester read it.** The planner puts a copy of the `WITH` query at each use, and each copy runs by itself. `divide` in crates/sql/src/general/parts/mod.rs cuts one into parts and leaves that in a subquery whole, so the floats are added in other orders and differ in their last bits. Parts also end in any order, so each copy of a `LIMIT` keeps others of the rows that tie.

**Attempts.** None yet.

**Test.** `tests/bugs/divided/bug_with_query_differs_between_its_uses.py`.
