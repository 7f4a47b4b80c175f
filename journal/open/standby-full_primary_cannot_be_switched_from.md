# A full primary cannot be switched from

Found by an independent tester, a model, with [a script](../../tests/bugs/standby/bug_full_primary_cannot_be_switched_from.py).

## How it showed

One write to a primary whose store is full stops all cuts, so the standby's lag grows with no `problem`, and `switch` is refused.

The primary's disk is 4 MiB short, and one write gets 504. The standby has room, and every acknowledged row. The operator switches to it. In the control the disk has 4 MiB to spare.

0.8.0 has it too.

## Cause

The writer puts the refused slot again without end, so its stream never gives `next_cut` in crates/stream/src/ends.rs an end. The standby's round waits for that answer, and so has no failure to show.
