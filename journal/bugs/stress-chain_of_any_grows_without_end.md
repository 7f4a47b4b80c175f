# A chain of ANY took a node's memory

Script: `tests/bugs/stress/bug_chain_of_any_grows_without_end.py`. Found by an independent test of this round's fixes. It came with the fix
of [sql-not_any_passes_unknown](sql-not_any_passes_unknown.md), and was in no release.

**How it showed.** Thirty links of `= ANY(…)`, under 1 kB, took the node past 2 GiB.

**Cause.** `ANY` is written as `NOT … ALL`, whose operands the planner copies about five times at each level.

**Fix.** `ANY` and `ALL` of arrays that nest more than three deep are refused, which also ends the same growth for `ALL` in 0.5.0. `= ANY`
is not refused but left as the planner has it, which copies nothing. So at the fourth level and above it is still false, and not NULL, for
an array with a NULL and no match.

**Tests.** The script, and `crates/sql/tests/sql/mended.rs`.
