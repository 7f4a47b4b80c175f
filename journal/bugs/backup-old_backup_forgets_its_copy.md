# A backup of 0.3.0 did not count as held

Found by an independent test of backups, before this round's fixes. `tests/bugs/backup/bug_old_backup_forgets_its_copy.py` shows it.

**How it showed.** The first run on a backup of 0.3.0 deleted its only copy of a segment that the bucket had lost.

**Cause.** That index has no sizes, so no file matched its entry.

**Fix.** Such an entry takes the size of its file. Its checksum is checked before the copy is relied on. See [the
design](backup-backup_replaces_good_copy_with_damaged.md).

**Cost.** None.

**Tests.** The script, with and without `--control`.
