# A rebuilt manifest replayed deleted rows

Found by an independent test of backups, before this round's fixes. `tests/bugs/backup/bug_rebuilt_manifest_replays_deleted_rows.py` shows it.

**How it showed.** 250 deleted rows showed again, with no doubt raised.

**Cause.** The stream is replayed from its floor, and retired deletions no longer cover those slots.

**Fix.** The place in the stream was only in the manifest, so the replay stays. It now needs consent, and the doubt is named if a table has had a
deletion, or the shard an earlier stream. See [the design](backup-repair_forgets_segments_that_backup_has.md).

**Cost.** None.

**Tests.** The script, with and without `--control`.
