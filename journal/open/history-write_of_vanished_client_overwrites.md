# Write of vanished client overwrites

Script: `tests/bugs/history/bug_write_of_vanished_client_overwrites.py`. Found by the tester of the fixes to sites and connections.

## How it showed

Behind the shipped HAProxy, a write whose client gave up and then left the network is begun all the same, and replaces a later acknowledged value.

Through deploy/haproxy.cfg, a client sends v=1 to a paused node, and closes its socket half a second later. Packets to its port are dropped from then on. v=2 is
saved through another node, and the first goes on. In the control no packet is dropped.

It shows always.

## Cause

`is_abandoned` (crates/server/src/listener/connection.rs) takes a client for reading unless a reset comes while it sends its seven bytes. The balancer's kernel
acknowledges them, and a client that is not there resets nothing. How long the client waited before its close no longer counts.
