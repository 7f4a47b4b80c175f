# An abandoned batch behind HAProxy still overwrites

Script: `tests/bugs/history/bug_abandoned_batch_behind_haproxy_overwrites.py`. Found by an independent tester of the core.

A client sent 10,000 lines to a paused node, and closed half a second later. They replaced a value that had been acknowledged since. 100 lines are dropped.

Cause: The body's end and the close wait together behind the node's full window, so `Stream::peer` (crates/server/src/listener/socket.rs) sees no gap
between them. No threshold on that gap can tell such a client from a half-closed one.
