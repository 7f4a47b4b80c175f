# Backups stay refused after the repair of a slot that was sealed over

Found by an independent tester, a model, with [a script](../../tests/bugs/admitted/bug_backup_stays_refused_after_repair_of_sealed_slot.py).

## How it showed

If a slot that was sealed over had rows in the range of an earlier delete, `backup` still refuses after each repair, and asks for another.

A range is deleted, and written again. The node crashes, the bucket is backed up, and that slot is lost with the landmark, as if the crash had come before its put. The node starts, and a repair, a flush and a backup follow three times. In the control nothing is deleted.

0.8.0 refuses no such backup, and does not bring the rows back.

## Cause

crates/segment/src/compact/recover.rs gives intact segments the stamp 0, so any delete of the range may have erased their points, and `choose` then recovers those again. `take_rows` in crates/shard/src/audit/copies/cut_off.rs takes that for rows that the shard lacks. So each repair also adds another segment.
