# Probed writes hold their database's turns

Script: `tests/bugs/history/bug_probed_writes_hold_their_databases_turns.py`. Found by the tester of the fixes to sites and connections.

## How it showed

Batches whose clients close only their sending side hold their database's turns while they are probed, so other writes get 503 from an idle node.

Twenty clients a second each send 5,000 lines and close their sending side, for four seconds. An ordinary client writes single lines meanwhile. In the control
none closes before its answer.

It shows always. Release 0.8.0 saves them all.

## Cause

A write asks `is_abandoned` once it has its turn (crates/door/src/write/mod.rs), and keeps that for the whole probe. Since the probe is spread over 0.1 to 1 s
(crates/server/src/listener/connection.rs), a few batches at a time use up the database's room, and its queue passes for overloaded.
