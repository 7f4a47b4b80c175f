# A late put of a losing entry stopped every backup

Found by an independent test of the catalog, before this round's fixes. `tests/bugs/catalog/bug_late_loser_put_stops_backups.py` shows it.

**How it showed.** The put filled a key that packing had freed, and each backup failed with "the backup is of another cluster".

**Cause.** Every key of the log was taken never to change.

**Fix.** Histories are compared at one entry, which is read from its pack where there is one. See [the
design](backup-backup_replaces_good_copy_with_damaged.md).

**Cost.** None.

**Tests.** The script, with and without `--control`.
