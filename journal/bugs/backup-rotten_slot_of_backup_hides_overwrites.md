# A damaged slot in a backup made a repair drop the overwrites of a later one

Script: `tests/bugs/backup/bug_rotten_slot_of_backup_hides_overwrites.py`. Found by the engineer who added [the search of slots](backup-repair_ignores_rows_in_wal_of_backup.md).

**How it showed.** A backup had 100 values in one slot and their overwrites in the next. The first slot rotted there, and the segment with the overwrites was lost. The repair
showed the old values, and neither recovered the overwrites nor set them aside.

**Cause.** A value that the backup has not seen passes for a later write, unless the backup has gaps. Only a damaged segment counted as a gap.

**Fix.** So does a damaged or missing slot or WAL object, and a catalog that cannot say which slots there were. The two values are then rivals, and neither is destroyed. If a slot's
head is damaged, the next slot's copy of its index tells whose rows it held, so it is no gap for other shards and its intact parts are read.

**Cost.** Beside such damage, a value that really was overwritten after the backup is set aside too.

**Tests.** The script, and `a_value_that_a_later_slot_overwrote_does_not_pass_for_a_later_write` in `crates/shard`.
