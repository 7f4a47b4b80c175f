# Going back cuts off clients behind the balancer

Found by an independent tester of 0.9.0.

**How it showed.** Going back to 0.8.1 by the manual cuts off every client of a balancer that was set up by the manual, and the roll reports success.

**Cause, as the tester read it.** 0.8.1 passes over the variable without a word. The obstacles of a lowering (crates/catalog/src/draft/lowering.rs) and of a roll (src/upgrade/roll/obstacles.rs) know only what is in the catalog, and no node tells which of its own settings an older release would ignore.

**Attempts.** None yet.

**Test.** `tests/bugs/manual/bug_going_back_cuts_off_clients_behind_the_balancer.py`.
