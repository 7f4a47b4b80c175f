# Paused node carries out lapsed promotion

Script: `tests/bugs/standby/bug_paused_node_carries_out_lapsed_promotion.py`. Found by the tester of the fixes to sites and connections.

## How it showed

A `promote` that failed is carried out over two minutes later by a node that was paused meanwhile, and supersedes a sound primary.

The leader is paused. The other node stores the order and is killed, so the command fails. The leader goes on 125 s later. The control gives no order.

It shows always, on 0.8.0 too. It waits for the two minutes.

## Cause

`Mirror::note` (crates/standby/src/mirror/mod.rs) times an order from when this node first reads it, and the head holds no time for it. So an order of any age
is new to a running node that could not read the head.
