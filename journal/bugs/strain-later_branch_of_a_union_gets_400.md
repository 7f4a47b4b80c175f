# A later branch of a union got 400

Script: `tests/bugs/strain/bug_later_branch_of_a_union_gets_400.py`. Admitted by the authors of 0.8.0.

**How it showed.** A later branch of `UNION ALL` with very many groups got 400 for memory.

**Cause.** Owners' groups were merged in memory. A query could start again with a plan that spills only until its first batch, which an earlier branch gave.

**Fix.** The merge itself spills, to [bins](../spilling-by-bins.md), at any time.

**Tests.** The script.
