# A repair ignored the copy in the other tier

Found by an independent test of backups, before this round's fixes. `tests/bugs/backup/bug_repair_ignores_copy_in_other_tier.py` shows it.

**How it showed.** A segment that was damaged in the main bucket was given up, while the segment store had it intact.

**Cause.** The segment store is read only if the main bucket lacks the key.

**Fix.** The repair looks there first. A node's own reads still fail until then. See [the
design](backup-repair_takes_outage_of_backup_for_no_copy.md).

**Cost.** None.

**Tests.** The script, with and without `--control`.
