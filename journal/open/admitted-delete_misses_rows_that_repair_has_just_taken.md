# A delete misses the rows that a repair has just taken

Found by an independent tester, a model, with [a script](../../tests/bugs/admitted/bug_delete_misses_rows_that_repair_has_just_taken.py).

## How it showed

Rows that are erased with `--now` after the repair of a sealed-over slot, and before their owner's next flush, show again for good.

The node crashes, the bucket is backed up, and the last slot is lost with the landmark, as if the crash had come before its put. The node starts, and `repair --backup` takes the rows. 30 of them are erased, the deletion is retired, and the node flushes. In the control it also flushes before the delete.

0.8.0 shows no erased row, since it takes none of the slot's.

## Cause

`for_slots` in crates/shard/src/audit/recover.rs adds a segment to the manifest of a running owner, which is not told. The purge before a retirement (crates/chores/src/retire.rs) finds nothing to remove in the manifest that the owner has in memory.
