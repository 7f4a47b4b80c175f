# Latest readings of millions got 400

Script: `tests/bugs/strain/bug_latest_readings_of_millions_get_400.py`, which is the test. Admitted by the authors of 0.8.0. The author of the fix found the second cause.

**How it showed.** On a node of 320 MiB, the latest reading of each of 200,000 devices got 400 for memory. So did a subquery with a plain `sum` for each of 400,000.

**Causes,** model-labelled.

- crates/sql/src/general/latest.rs merged the owners' rows in memory, also in the plan that is to spill.
- The general route took that plan once the owners' frames passed a quarter of the query's memory. Merged, small groups take over four times their frames, so the memory ran out first.

**Fix.** In the plan that spills, each series' last rows stream unmerged into the query's own aggregate or window. That plan is also taken once the query holds half its memory and the frames a sixteenth,
if they have only last rows, counts, sums or extremes. A million devices are then answered in 4 to 10 s, in a debug build.

**Attempts that failed.** Taking that plan early for every aggregate sent `count(DISTINCT …)` to the raw rows, five times slower where it had fitted. A query cannot start again after its refusal, since its quota is then spent for good.
Parts by ranges of the tag would each test every series.

**Cost.** These queries take two to three times as long where they used to fit in over half of their memory: from 70,000 to 180,000 groups on that node. Their scans stay open meanwhile, so a flush under load can break one off with 503.

**What was left.** Last values beside other aggregates, selectors in a subquery and a later branch of a union, until the merge could [spill](../spilling-by-bins.md).
