# A backup forgot its copy of a segment that moved

Found by an independent test of backups, before this round's fixes. `tests/bugs/backup/bug_backup_forgets_copy_of_moved_segment.py` shows it.

**How it showed.** A segment moved to the segment store and rotted there. The backup called it lost, and with `--accept-loss` deleted its good copy.

**Cause.** A failed get removed the held copy from the run.

**Fix.** The held copy is read and checked, and stays if it passes. See [the design](backup-backup_replaces_good_copy_with_damaged.md).

**Cost.** None.

**Tests.** The script, with and without `--control`.
