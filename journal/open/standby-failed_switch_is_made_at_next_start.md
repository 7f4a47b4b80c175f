# A failed switch is made at the next start

Script: `tests/bugs/standby/bug_failed_switch_is_made_at_next_start.py`. Found by the tester of the operator's tools.

## How it showed

A switch that failed because the standby went down is made, unasked, whenever that starts again, and the primary then refuses its clients' writes. It was found
by reading.

`switch` is given while the link is cut, and the standby's node is killed, so the command fails. The node starts again after the 25 s in which a switch is
called off. The control gives no command.

## Cause

The order is kept in the standby's head with no time (crates/standby/src/orders.rs:39). Each new leader takes it up with all of its patience
(mirror/take_over.rs:55), though no client waits. `standby status` does not show it, and no command takes it back.
