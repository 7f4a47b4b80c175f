# A repair blanked a slot by a stale catalog

Found by an independent test of backups, before this round's fixes. `tests/bugs/backup/bug_repair_by_stale_catalog_blanks_slot.py` shows it.

**How it showed.** With an entry missing, a lost slot was replaced by an empty one, "with nothing lost".

**Cause.** Rows of a database that the catalog before the hole does not know counted as no loss.

**Fix.** While the log has entries past a hole, nothing is derived or given up. Damage before the checkpoint does not stop a repair, since the newest
state is known then. See [the design](backup-repair_takes_outage_of_backup_for_no_copy.md).

**Cost.** None.

**Tests.** The script, with and without `--control`.
