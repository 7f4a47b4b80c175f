# A resumed roll rejected a sound release under uneven load

**Found by** an independent tester of rolls.

**How it showed.** A roll that stops after its canary, as in the runbook, rejects a sound release on `--resume` if some nodes have always had slower clients.

**Cause.** Each node's earlier figures are too large to store, so a resumed roll set the waiting nodes against the past of the whole fleet.

**Fix.** The roll stores the sum of the waiting nodes, by which the cluster's own judge goes too. It takes each node's figures anew from the first window that is clean by that sum. Taking any first window would excuse a release that slows the other nodes, so that is done only for a roll that an earlier release stored.

**Test.** `tests/bugs/fleet/bug_resumed_roll_rejects_release_under_uneven_load.py`, and `a_resumed_roll_tells_nodes_that_were_always_slow_from_those_that_the_release_slows` in `crates/roll`.
