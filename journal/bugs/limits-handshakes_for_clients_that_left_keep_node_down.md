# Handshakes for clients that left keep node down

Found by an independent tester of 0.9.0.

**How it showed.** After a planned restart a node with TLS does not serve again: it spends its CPU on handshakes for devices that have given up.

**Cause, as the tester read it.** `take_each` and `Port::converse` in crates/server/src/listener/mod.rs take connections in the order in which they came, from a backlog of 4,096, and sign for each without looking whether its client has closed. The time in the kernel's queue is not counted, and no admission comes before a handshake. Once that queue is longer than 5 s, every handshake is for a client that has left and will come again, so it stays that long. With 2,048 bits the same happened on a node of 0.15 cores, after a pause of the node or of the store.

**Fix.** Both ports sign through `door::handshakes`: the newest hello first, none for a client that has closed, and on other threads than the event loops.

**Options.** Only dropping closed clients was not built: the head of a standing queue is then the client that is just about to give up. Nor was a turn on the event loop, since each handover costs a round of that loop,
and a busy node would make a hundred handshakes a second.

| One run each, on a crowded machine | After the restart |
|---|---|
| Before | After 61 s, 3,470 of 3,470 writes failed |
| After | After 26 s, 130 of 4,993 failed in the last ten seconds, and the script ended |

**Cost.** Two changes of thread for each handshake, not measured. Under a standing queue the oldest clients wait until they give up. The peers' port is unchanged: it has one connection for each node.

**Test.** `tests/bugs/limits/bug_handshakes_for_clients_that_left_keep_node_down.py`.
