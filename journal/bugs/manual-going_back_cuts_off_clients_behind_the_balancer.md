# Going back cuts off clients behind the balancer

Found by an independent tester of 0.9.0.

**How it showed.** Going back to 0.8.1 by the manual cuts off every client of a balancer that was set up by the manual, and the roll reports success.

**Cause.** 0.8.1 passes over the variable without a word. The obstacles of a lowering (crates/catalog/src/draft/lowering.rs) and of a roll (src/upgrade/roll/obstacles.rs) know only what is in the catalog, and no node tells which of its own settings an older release would ignore.

**Fix.** Each node says in `/api/cluster` whether it has had a PROXY header in the last minute. A roll to a release before 0.9.0 asks every node, and is refused if one has. So is a roll that names no release, after a lowering to 0.8.1.

**Cost.** Nodes of 0.9.0 do not say, and a rollout by Kubernetes asks nobody. The other variables that 0.8.1 passes over are only in the manual.

**Test.** `tests/bugs/manual/bug_going_back_cuts_off_clients_behind_the_balancer.py`. It no longer holds for words on a page.
