# New tables get sound nodes sidelined as lossy

Found by an independent tester of 0.9.0.

**How it showed.** While many tables are made, one sound node after another is sidelined as "lossy" and turns `/ready` off, though no packet is lost.

**Cause, as the tester read it.** `send_small_probe` in crates/cluster/src/liveness/loss.rs calls a probe lost if a later one overtakes it on another connection. But `Lane::from` in crates/peer/src/tcp/mod.rs puts the first on the connection of `Log` and `Tail`, behind megabytes of entries, and the second on that of scans. So whoever sends entries looks lossy to a judge and to a witness: the coordinator, and then each successor. Verdicts of silence wait in the same queue.

**Fix.** It took these changes, and a shorter queue.

| Change | Then |
|---|---|
| The catalog's entries have a connection of their own, which costs one more for each pair that exchanges them. A probe that is overtaken does not count against a member that says it is full | Two verdicts of `lossy` |
| The first probe also gets twice the time that the second took. The guess is that the kernel holds a packet until its connection's last one has passed the link's queue | None of `lossy` in two runs. One had a verdict of `silent`, and the other ended early since small writes failed |

Those runs lacked [the bound on new schema](../one-credit.md#new-schema), which shortens that queue. With it the script held in two runs of two.

**Cost.** That connection, and a slower verdict on a link that loses packets and has long round trips, which was not measured.

**Test.** `tests/bugs/crowd/bug_new_tables_get_sound_nodes_sidelined_as_lossy.py`.
