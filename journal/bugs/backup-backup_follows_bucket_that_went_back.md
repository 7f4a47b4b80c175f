# A backup followed a bucket that went back

Found by an independent test of backups, before this round's fixes. `tests/bugs/backup/bug_backup_follows_bucket_that_went_back.py` shows it.

**How it showed.** A restored older copy replaced the newer backup, with status 0.

**Cause.** Entries were compared only where both had them.

**Fix.** The bucket's log must hold the backup's last entry, in its own key or in a pack, or the entry that follows it. See [the
design](backup-backup_replaces_good_copy_with_damaged.md).

**Cost.** None.

**Tests.** The script, with and without `--control`.
