# Subscriber waits for dead node after power cut

Found by an independent tester of 0.9.0.

**How it showed.** If all nodes restart and the one in `--url` stays down, `subscribe` tries that one for ever, and saves nothing though the cluster serves.

**Cause.** src/client/nodes.rs, `Nodes::turn`, takes another node only if `Client::is_of` finds a run in common with the last list of nodes. After a cold start there is none, so it falls back to the first address each time, and the list is never renewed.

**Fix.** Each node's URL is tried when its run is first seen. One that has led to this cluster is trusted from then on if the cluster's ID and [its last restore](inlets-subscriber_moves_to_a_restored_copy.md) are the same. `follow` has this too.

**Cost.** One request for each run of a node.

**Test.** `tests/bugs/inlets/bug_subscriber_waits_for_dead_node_after_power_cut.py`.
