# A backup of S3 or MinIO needs a gap

Script: `tests/bugs/backup/bug_backup_of_minio_needs_a_gap.py`, which is heavy, since 300 looks take over a minute. The command fails and says so, and the last backup stays whole.

It is what the fixes for [deletions](../bugs/known-backup_finds_no_quiet_moment.md) and [drops](../bugs/backup-backup_of_minio_fails_beside_drops.md) leave. Without snapshots, a trim, a split or
a join during a look may free objects that the copied manifests need.

| Considered, and not built | Why |
|---|---|
| Ending the copied log before the first such entry, and the WAL before the first slot that is stamped later | A manifest that was flushed after that entry names it. With many shards some manifest always is |
| Copying again the manifests that a trim has passed | They name later entries, which hold the next trims. It ends only in the same gap |

[Pins](../pins.md) close it from level 70 on: the script holds on a build with unfinished formats. It stays open until that level is the default.
