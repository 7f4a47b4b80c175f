# Behind HAProxy, an abandoned write replaces a later one

Script: `tests/bugs/history/bug_abandoned_write_behind_haproxy_overwrites.py`. Found by a tester of the write endpoints, by giving writes up behind the shipped balancer.

A paused node woke to a write whose client had closed its connection, and saved it over a value that had been acknowledged since. The node sees the close and sends a byte ahead. The kernel of the balancer acknowledges that byte, so the client counts as one that has only finished sending.

## Fix

A close that comes over 0.1 s after the client's last byte, by the kernel's record, means that it has given up. An earlier one behind a proxy still
passes for a half-close.

## Tests

The script.
