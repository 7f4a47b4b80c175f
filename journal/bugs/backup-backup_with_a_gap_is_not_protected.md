# One old gap left a backup unprotected

Found by an independent test of backups, before this round's fixes. `tests/bugs/backup/bug_backup_with_a_gap_is_not_protected.py` shows it.

**How it showed.** Once a backup lacked one object, every later run acted as with `--accept-loss`.

**Cause.** The last backup stayed in force only if it had no gap at all.

**Fix.** It stays in force against any gap that it does not have itself. See [the design](backup-backup_replaces_good_copy_with_damaged.md).

**Cost.** None.

**Tests.** The script, with and without `--control`.
