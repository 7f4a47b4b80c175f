# A backup of a bucket with no cluster succeeded

Found by an independent test of backups, before this round's fixes. `tests/bugs/backup/bug_backup_of_empty_bucket_succeeds.py` shows it.

**How it showed.** A job with the wrong bucket reported good backups of nothing.

**Cause.** A catalog was asked for only if the last backup had one.

**Fix.** A backup needs an intact entry in the bucket, and a restore a catalog in the backup. See [the
design](backup-backup_replaces_good_copy_with_damaged.md).

**Cost.** None.

**Tests.** The script, with and without `--control`.
