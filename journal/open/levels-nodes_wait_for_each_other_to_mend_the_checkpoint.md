# Nodes wait for each other to mend the checkpoint

Found by an independent tester of 0.9.0.

**How it showed.** After a cold start with a damaged checkpoint, the nodes ask each other to mend it, and every query on every node fails for a minute.

**Cause, as the tester read it.** crates/log/src/repair/checkpoint.rs, `replace_checkpoint`, and `repair_for_peer` in mod.rs. The first node to join still takes a dead member for the coordinator, and asks at its address. The new run there takes the first node for the coordinator, and passes the request back. That one's repair is `Running`, so it waits for it. Every other node then waits for one of the two, until `COORDINATORS_TURN` ends.

**Attempts.** None yet.

**Test.** `tests/bugs/levels/bug_nodes_wait_for_each_other_to_mend_the_checkpoint.py`.
