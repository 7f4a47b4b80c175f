# A backup destroyed the last copy of a slot that was sealed over

Found by a review of [its sibling](admitted-repair_calls_bucket_sound_without_sealed_slot.md). `tests/bugs/admitted/bug_backup_destroys_last_copy_of_sealed_slot.py` shows it.

**Cause.** The bucket looked sound, so the backup followed it.

**Fix.** A backup makes the repair's search without writing. While the last one has rows that the bucket lacks, it stays in force and the command fails.

**A wrong first try.** The search judged by traces whether the slot had been merged. An equal value in another field passed for a trace, so an overwritten value stayed.
It is now told that these slots never were.

**Tests.** The script, with and without `--control`.
