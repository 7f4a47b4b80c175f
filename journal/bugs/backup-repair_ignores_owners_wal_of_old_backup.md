# A repair gave up rows that an old backup had in an owner's WAL

Script: `tests/bugs/backup/bug_repair_ignores_owners_wal_of_old_backup.py`. Found by the engineer who mended [the same for streams](backup-repair_ignores_rows_in_wal_of_backup.md).

**How it showed.** Release 0.3.0 backed up a busy cluster. After the upgrade the first new segments were lost, and a repair from that backup left out every row that 0.3.0 had not flushed.

**Cause.** Only the backup's streams were replayed, and not the logs that its manifests list.

**Fix.** Those logs are replayed first, as in a takeover. Each object's batches of one stamp become a segment in memory. An object that is damaged, or missing though it must have landed, is a gap.

**Cost.** An old owner's WAL is read once for each of its shards that has lost something.

**Tests.** The script, and `they_come_back_from_the_wals_of_old_owners` in `crates/shard`.
