# `LIMIT 2147483647` took all the memory

Script: `tests/bugs/stress/bug_large_limit_takes_all_memory.py`. Found by an independent test of crashes, hangs and memory, before this round's fixes.

**How it showed.** `SELECT DISTINCT … ORDER BY … LIMIT 2147483647` on ten rows took a node of 1 GiB past 2.5 GiB.

**Cause.** DataFusion's top-k aggregation makes a table of ten slots for each row of the limit before it reads one, and nothing claimed
that.

**Fix.** That rule is off. On the general route, a query for the top few groups now holds all its groups, within its memory and with
spilling. Capping the limit at which the rule applies was not taken: its table would still be unclaimed.

**Tests.** The script, and `the_largest_queries_that_are_admitted_work` in `crates/sql/tests/sql/limits.rs`.
