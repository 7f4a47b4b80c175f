# A repair called the bucket sound without a slot that was sealed over

Found by an independent tester of what the documents admitted. `tests/bugs/admitted/bug_repair_calls_bucket_sound_without_sealed_slot.py` shows it.

**How it showed.** 100 of 200 rows showed after `repair --backup`, and the next backup destroyed the slot's last copy.

**Cause.** The repair looked only past the stream's present end, and gave way to a seal.

**Fix.** `crates/shard/src/audit/copies/cut_off.rs`. The log says where the backup's open generations were sealed. The rows of its slots from there on go into a segment, by the
rules for a lost segment's: later values and deletions stand.

**Cost.** After a change of writers, the log is replayed from the backup to that.

**Tests.** The script, with and without `--control`, and [its sibling](admitted-backup_destroys_last_copy_of_sealed_slot.md).
