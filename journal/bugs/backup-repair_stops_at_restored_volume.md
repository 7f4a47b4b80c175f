# A repair stopped at a restored volume

Found by an independent test of backups, before this round's fixes. `tests/bugs/backup/bug_repair_stops_at_restored_volume.py` shows it.

**How it showed.** It said "the bucket is sound" with 48 segments still missing.

**Cause.** It checked again only after a manifest was mended, and three times at most.

**Fix.** It checks again after any change. See [the design](backup-repair_takes_outage_of_backup_for_no_copy.md).

**Cost.** None.

**Tests.** The script, with and without `--control`.
