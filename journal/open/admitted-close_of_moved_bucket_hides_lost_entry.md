# Closing a moved bucket hides a lost entry

Found by an independent tester, a model, with [a script](../../tests/bugs/admitted/bug_close_of_moved_bucket_hides_lost_entry.py).

## How it showed

The last backup of a move writes its evictions in the place of a lost entry. The bucket then passes for sound, and one table's rows show in another.

A move is prepared. A write makes a table, the node is killed, and the store loses that entry, which `verify` reports. Steps 3 and 4 follow, and a write makes another table. In the control no move is prepared, and the same backup reports the loss.

0.8.0 reports the loss, since its backup writes no entry.

## Cause

`close` in src/backup/moving.rs opens the log and appends an entry without the check that a start makes (`newest_stamp` and `newest_entry` in crates/cluster/src/admission.rs), and before the backup has checked anything. That entry gets the number which the slot names, so the table's ID is given out again.
