# A backup of S3 or MinIO failed beside drops

Script: `tests/bugs/backup/bug_backup_of_minio_fails_beside_drops.py`, which is the test, and restores the backup. It is part of what
[an earlier fix](known-backup_finds_no_quiet_moment.md) left, and was found by reading that.

**How it showed.** With a table dropped during each look, `backup` gave up after 300.

**Cause.** A drop counted as an entry that says what has been flushed.

**Fix.** Drops, undrops and final drops of tables, fields and databases spoil no look. None waits for an owner, so the earlier manifests are those of owners that have not heard of it yet.
An owner frees a dropped table's rows only after the entry, and the log is listed last, so no manifest lacks rows that the copied catalog still has.

**Cost.** None.

[Trims, splits and joins](backup-backup_of_minio_needs_a_gap.md) still spoilt a look.
