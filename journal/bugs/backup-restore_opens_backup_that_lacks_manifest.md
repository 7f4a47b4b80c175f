# A restore opened a backup that lacked a manifest

Found by an independent test of backups, before this round's fixes. `tests/bugs/backup/bug_restore_opens_backup_that_lacks_manifest.py` shows it.

**How it showed.** The restore exited with 0, and its shard could not be read.

**Cause.** Faults of manifests and of the catalog were printed, and never put in the index.

**Fix.** Every finding is a gap in the index. A backup that 0.5.0 finished with such a fault still does not say so; `verify --backup` does. See [the
design](backup-backup_replaces_good_copy_with_damaged.md).

**Cost.** None.

**Tests.** The script, with and without `--control`.
