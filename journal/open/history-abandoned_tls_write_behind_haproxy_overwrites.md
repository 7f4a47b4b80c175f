# Under TLS, an abandoned write behind HAProxy still overwrites

Script: `tests/bugs/history/bug_abandoned_tls_write_behind_haproxy_overwrites.py`. Found by an independent tester of the core.

A client gave up on a paused node after 0.4 s and closed with `close_notify`. Its write, or its delete, then took a value that had been acknowledged since.

Cause: `Stream::peer` (crates/server/src/listener/socket.rs) takes the alert for the request's last byte. The client so passes for half-closed however long it
waited, and the balancer acknowledges the probe.
