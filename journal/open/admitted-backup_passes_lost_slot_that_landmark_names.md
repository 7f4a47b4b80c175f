# A backup passes a lost slot that a landmark names

Found by an independent tester, a model, with [a script](../../tests/bugs/admitted/bug_backup_passes_lost_slot_that_landmark_names.py).

## How it showed

`backup` succeeds without a lost last slot that `verify` reports. The restored cluster answers without its rows, and nothing says so.

The node is killed 2.5 s after a write, and that slot is lost. `verify --quick` names it. The bucket is backed up, emptied and restored. In the control nothing is lost.

0.8.0 loses the rows too, and there `verify` notices nothing.

## Cause

`counts_for_nothing` in crates/backup/src/lib.rs leaves the landmarks out, and `needs` in src/backup/mod.rs checks only the copy, whose stream just ends earlier.
