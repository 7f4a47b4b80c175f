# A delete that was taken back still takes the rows of a slot that was sealed over

Found by an independent tester, a model, with [a script](../../tests/bugs/admitted/bug_undone_delete_takes_rows_of_sealed_slot.py).

## How it showed

A repair leaves out the rows of a sealed-over slot that a delete covers, though that has been taken back. The next backup destroys their last copy.

The node crashes, the bucket is backed up, and the last slot is lost with the landmark, as if the crash had come before its put. The node starts. A range is deleted by mistake, and `undelete` takes that back (1) before the repair, or (2) between two repairs. In the control nothing is deleted.

0.8.0 loses all of the slot's rows.

## Cause

`sift` in crates/shard/src/audit/recover.rs erases by `erasing` in backed_up.rs, which applies the catalog's pending deletes whether or not they have been taken back. The undelete could not bring those rows, since the shard never had them. `backup` asks the same code, and so finds nothing that only it has.
