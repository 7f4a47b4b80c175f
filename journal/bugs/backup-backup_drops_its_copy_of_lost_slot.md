# A backup dropped its copy of a lost slot

Found by an independent test of backups, before this round's fixes. `tests/bugs/backup/bug_backup_drops_its_copy_of_lost_slot.py` shows it.

**How it showed.** The bucket lost a slot with unflushed rows, and the next backup deleted its copy and exited with 0.

**Cause.** Only segments were asked for.

**Fix.** Slots, seals and objects of an owner's WAL stay for as long as the catalog and the manifests need them. See [the
design](backup-backup_replaces_good_copy_with_damaged.md).

**Cost.** None.

**Tests.** The script, with and without `--control`.
