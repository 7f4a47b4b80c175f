# A fast clock drops every dated backup

Found by an independent tester, a model, with [a script](../../tests/bugs/recovery/bug_fast_clock_drops_every_dated_backup.py).

## How it showed

One `backup` under a clock that has jumped ahead destroys every dated backup and exits with 0, though the cluster doubts that clock.

A table is backed up with `--keep 30d`, and dropped for good. The clock then jumps 40 days ahead, and the next backup runs. The node still shows a row that is kept for 30 days. The clock is set right, and the table is restored from the first date. In the control the clock stays right.

0.8.0 has it too.

## Cause

`add` in crates/backup/src/dated.rs takes the new date, and the age of the others, from the command's clock alone, and not from the time by which the cluster's rows expire.
