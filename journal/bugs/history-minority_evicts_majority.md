# A node that reached only the oldest member evicted all the others

Script: `tests/bugs/history/bug_minority_evicts_majority.py`. Found by an independent test of the core under load, before this round's fixes.

**How it showed.** Of 5 nodes, one lost its links to three and evicted them. They stayed out until the links healed. Of 27 nodes that were
split 13 to 14, the 14 were evicted.

**Cause.** A node without a majority took the silent for dead unless one of them wrote the heartbeat. Only the steward wrote it, so it said
nothing whenever the steward was on the small side. The members that did answer were never asked.

**Fix.** Two changes, neither of a message or format. A minority asks the members that it reaches to try the silent ones, during the wait
that it had anyway. It evicts none that they reach, and resigns if they reach several that make a majority. And [a majority without the
steward writes the heartbeat](members-cut_off_steward_evicts_everybody.md), which ends the large split.

**Tests.** The script, `a_node_that_reaches_only_the_steward_evicts_nobody` and `a_large_majority_outlasts_a_minority_that_has_the_steward`
in `crates/node/tests/membership/failures.rs`.

A node of an earlier release does not ask witnesses, so during a roll it can still do this.
