# A repair brought back the deleted rows of a merge, where no past was kept

- **Found by** a reading of the limits that [the journal](backup-old_manifest_from_before_a_merge_and_a_deletion.md) admitted. 0.8.0 has it.
- **How it showed:** under `--undo-window 0s` and a manifest from before a merge, `repair --backup --accept-loss` left 100 rows where 60 were right.
- **Cause:** no marker showed that the manifest was old, and the backup's segments were taken as they were.
- **Fix:** that of [a segment which an erasure had emptied](admitted-repair_puts_back_segment_that_erasure_emptied.md). The log tells which of their rows were deleted.
- **Cost:** none besides.
- **Test:** `tests/bugs/admitted/bug_repair_shows_deleted_rows_of_a_merge_without_a_past.py`.
