# Reconnects hold node at its limit of connections

Found by an independent tester of 0.9.0.

**How it showed.** A hiccup of the store takes a node to its limit of connections. Every answer then closes its own, and the reconnecting keeps it there.

**Cause, as the tester read it.** Above seven eighths of the room, `are_scarce` in crates/door/src/slots.rs has every answer close its connection (crates/server/src/routes/front.rs), however soon that would be used again. Each write then costs a handshake, so the node saves less than it is sent, answers stay late, and the gateway's 2,000 connections stay in use.

**Attempts.** None yet.

**Test.** `tests/bugs/limits/bug_reconnects_hold_node_at_its_limit_of_connections.py`.
