# A repair takes the slots of a history that a restore has left

Found by an independent tester, a model, with [a script](../../tests/bugs/admitted/bug_repair_takes_slots_of_history_that_restore_left.py).

## How it showed

After a restore to an earlier date, `repair --backup` on the sound bucket brings back the later writes that the restore had taken away.

At level 67 a dated backup is taken, ten rows are written, and another is taken. The first is restored, the node starts, and a repair is given the place. In the control a database is made between the backups.

0.8.0 leaves the ten restored rows as they are.

## Cause

`find` in crates/shard/src/audit/copies/cut_off.rs takes a backup's slot at a seal for proof of a loss. Only the log's entries tell histories apart, and without cuts a write makes none. So the seal of the restored cluster's first start counts.
