# A rebuilt manifest hid a backfill

Found by an independent test of backups, before this round's fixes. `tests/bugs/backup/bug_rebuilt_manifest_hides_backfill.py` shows it.

**How it showed.** Rows that were loaded after a retention was lengthened were gone.

**Cause.** A rebuilt segment's stamp was raised only for the expiries of its first table.

**Fix.** Every table in the segment's range is weighed. See [the design](backup-repair_forgets_segments_that_backup_has.md).

**Cost.** None.

**Tests.** The script, with and without `--control`.
