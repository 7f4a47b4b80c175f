# A repair takes a pending delete that was undone for done

Found by an independent tester, a model, with [a script](../../tests/bugs/admitted/bug_repair_takes_pending_undone_delete_for_done.py).

## How it showed

After an `undelete` of a delete that is not retired yet, a repair of the lost segment gives those rows up, though the backup has them.

A backup has 100 rows. 60 are deleted by mistake, `undelete` brings them back at once, and the shard is compacted. The node is killed before the deletion is retired, and the merged segment is lost. In the control the 60 rows are only written again.

0.8.0 gives the same 40 rows.

## Cause

`erasing` in crates/shard/src/audit/backed_up.rs applies all of the catalog's pending deletes to the backup's segments. Only the retired ones are checked for having been taken back.
