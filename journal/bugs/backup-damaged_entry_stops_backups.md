# One damaged catalog entry stopped every backup

Found by an independent test of backups, before this round's fixes. `tests/bugs/backup/bug_damaged_entry_stops_backups.py` shows it.

**How it showed.** Each run failed with "the backup is of another cluster", before it had copied a row.

**Cause.** Any entry that differed ended the run.

**Fix.** Histories are compared by intact entries. A damaged one is like any damaged object, so the backup keeps its good copy. See [the
design](backup-backup_replaces_good_copy_with_damaged.md).

**Cost.** None.

**Tests.** The script, with and without `--control`.
