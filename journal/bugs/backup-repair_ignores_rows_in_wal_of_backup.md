# A repair gave up rows that were unflushed in the backup

Script: `tests/bugs/backup/bug_repair_ignores_rows_in_wal_of_backup.py`. Found by an independent test of the operator's tools.

**How it showed.** A backup was taken between two flushes, as any of a busy cluster is, and the next segment was lost. The repair gave up 100 rows that a
restore of that backup shows, and 50 others showed the values that they had overwritten.

**Cause.** Only the segments of the backup's manifest were searched, and never the slots past its place in the stream.

**Fix.** Each such slot's rows of the shard become a segment in memory, after the backup's own, and [the comparison of rows](../recovering-lost-segments.md) does the
rest, for a lost segment and for a rebuilt manifest. The backup's own catalog says which slots had settled. A slot that is damaged there is named among the doubts.

**Cost.** The backup's catalog and manifests are read once more. Its unflushed slots are read whole, once for each shard that has lost something, and those shards' rows stay in memory, compressed.

**What is left.** The slots of a backup that is ahead of the bucket are not searched. [Owners' WALs](backup-repair_ignores_owners_wal_of_old_backup.md) and
[damaged slots](backup-rotten_slot_of_backup_hides_overwrites.md) were mended next.

**Tests.** The script, and `crates/shard/tests/shard/audit/recovery.rs`.
