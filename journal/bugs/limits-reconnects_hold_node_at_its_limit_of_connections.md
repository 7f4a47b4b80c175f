# Reconnects hold node at its limit of connections

Found by an independent tester of 0.9.0.

**How it showed.** A hiccup of the store takes a node to its limit of connections. Every answer then closes its own, and the reconnecting keeps it there.

**Cause, as the tester read it.** Above seven eighths of the room, `are_scarce` in crates/door/src/slots.rs has every answer close its connection (crates/server/src/routes/front.rs), however soon that would be used again. Each write then costs a handshake, so the node saves less than it is sent, answers stay late, and the gateway's 2,000 connections stay in use.

**A first fix failed.** It kept busy connections up to fifteen sixteenths of the room ([the options](../connections-at-the-limit.md)). But clients that queue in the kernel fill the last sixteenth at once,
so every answer still closed its connection: 60 s after the pause, 37 of 1,000 writes a second were saved.

**Fix.** The last sixteenth is there so that newcomers pass. So it is now counted as that: once a sixteenth of the open connections have never been kept alive, a busy one stays. In one run, 1,012 writes a second were saved 13 s after the pause.

**Cost.** Clients that queue get their first answer more slowly, since only that sixteenth turns over.

**Test.** `tests/bugs/limits/bug_reconnects_hold_node_at_its_limit_of_connections.py`.
