# New tables get sound nodes sidelined as lossy

Found by an independent tester of 0.9.0.

**How it showed.** While many tables are made, one sound node after another is sidelined as "lossy" and turns `/ready` off, though no packet is lost.

**Cause, as the tester read it.** `send_small_probe` in crates/cluster/src/liveness/loss.rs calls a probe lost if a later one overtakes it on another connection. But `Lane::from` in crates/peer/src/tcp/mod.rs puts the first on the connection of `Log` and `Tail`, behind megabytes of entries, and the second on that of scans. So whoever sends entries looks lossy to a judge and to a witness: the coordinator, and then each successor. Verdicts of silence wait in the same queue.

**Attempts.** None yet.

**Test.** `tests/bugs/crowd/bug_new_tables_get_sound_nodes_sidelined_as_lossy.py`.
