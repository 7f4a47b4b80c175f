# A writer that wakes takes its successor's landmark back

Found by an independent tester, a model, with [a script](../../tests/bugs/admitted/bug_woken_writer_takes_back_landmark.py).

## How it showed

A paused writer that wakes puts its landmark over its successor's, so the loss of the stream's last slot passes unnoticed again.

A writer is paused just after two writes. The other node takes the stream over, saves two rows and names them. The first wakes, both are killed 3 s after the last write, and its slot is lost. In the control the pause comes 2 s later, when no put is due.

0.8.0 has no landmarks, and loses the row too.

## Cause

`keep` in crates/stream/src/slot/landmark.rs puts without a condition, under one key for all generations. `end` passes over a former generation's word, and the new writer puts nothing until it has more rows.
