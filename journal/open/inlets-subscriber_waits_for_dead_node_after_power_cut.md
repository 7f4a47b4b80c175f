# Subscriber waits for dead node after power cut

Found by an independent tester of 0.9.0.

**How it showed.** If all nodes restart and the one in `--url` stays down, `subscribe` tries that one for ever, and saves nothing though the cluster serves.

**Cause, as the tester read it.** src/client/nodes.rs, `Nodes::turn`, takes another node only if `Client::is_of` finds a run in common with the last list of nodes. After a cold start there is none, so it falls back to the first address each time, and the list is never renewed.

**Attempts.** None yet.

**Test.** `tests/bugs/inlets/bug_subscriber_waits_for_dead_node_after_power_cut.py`.
