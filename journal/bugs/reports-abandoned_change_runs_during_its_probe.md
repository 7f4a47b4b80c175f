# An abandoned change runs while its client is probed

Script: `tests/bugs/reports/bug_abandoned_change_runs_during_its_probe.py`. Found by a tester of the clients, by reading the listener.

A delete, a final drop, an `INSERT` and an `UPDATE` waited at a paused node, and their clients closed. With the resets of those sockets lost, each then
took what another node had acknowledged meanwhile. The node probes a closed connection for up to a second, and only writes of lines wait for the verdict.

## Fix

The listener looks for a close before it lets a request go on, and holds the request still until the probe has its verdict. A client that closes only
its sending side waits for one more round trip.

## Tests

The script.
