# A backup of S3 or MinIO needed a gap

Script: `tests/bugs/backup/bug_backup_of_minio_needs_a_gap.py`, which is the test.

**How it showed.** The command gave up after 300 looks and said so. The last backup stayed whole.

**Cause.** It is what the fixes for [deletions](../bugs/known-backup_finds_no_quiet_moment.md) and [drops](../bugs/backup-backup_of_minio_fails_beside_drops.md) left. Without snapshots, a trim, a split or
a join during a look may free objects that the copied manifests need.

| Considered, and not built | Why |
|---|---|
| Ending the copied log before the first such entry, and the WAL before the first slot that is stamped later | A manifest that was flushed after that entry names it. With many shards some manifest always is |
| Copying again the manifests that a trim has passed | They name later entries, which hold the next trims. It ends only in the same gap |

**Fix.** The command [pins](../pins.md) the bucket, from level 70 on. A cluster that is held at level 67 still needs the gap.

**Cost.** No stream is trimmed while the pin lasts, and the backup needs keys that may write.
