# Backups stay refused for the expired rows of a slot that was sealed over

Found by an independent tester, a model, with [a script](../../tests/bugs/admitted/bug_backup_stays_refused_for_expired_rows_of_sealed_slot.py).

## How it showed

If the rows of a slot that was sealed over have expired, each repair stores them again, their owner drops them, and `backup` still refuses.

The node crashes, the bucket is backed up, and the last slot is lost with the landmark, as if the crash had come before its put. The node starts, and `retain --now` ends all rows. A repair, a flush, a compaction and a backup follow three times. In the control nothing expires.

0.8.0 refuses no such backup.

## Cause

`erasing` in crates/shard/src/audit/backed_up.rs lets nothing expire, so copies/cut_off.rs takes expired rows for ones that only the backup has. A backup passes only between a repair and the owner's dropping them.
