# Rolls own queries overload idle cluster

Found by an independent tester of 0.9.0.

**How it showed.** The test queries of `upgrade roll` take all the cores of an idle cluster, and the roll then rejects the very binary that runs already.

**Cause, as the tester read it.** `cheap_ones` in src/upgrade/questions.rs keeps each question that takes under 250 ms (`CHEAP`). `Observer::watch` in src/upgrade/observer.rs asks 20 a second on a schedule, whatever they take, which is up to five nodes' work, and all for one shard's owner. The baseline has half as many, since no node is on trial yet. So the queries queue, pass their 3 s, and `faults` in crates/roll/src/judge.rs counts that against the canary.

**Fix.** A question whose span has over 10,000 values is narrowed to 16 series, by a list of values for each tag. One that still takes 250 ms is left out, as before.

**Options.** The tester proposed a budget by measured time. Time on a slow store or a crowded machine is not CPU, so the same cluster would get other questions from run to run, and too few for a verdict on latency.
The count of values is the same in every run. No budget of time was built.

**Cost.** On a large table a roll compares 16 series and not all, so it can miss a release that is wrong for only a few shards of many.

**Test.** `tests/bugs/limits/bug_rolls_own_queries_overload_idle_cluster.py`.
