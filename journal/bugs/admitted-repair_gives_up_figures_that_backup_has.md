# A repair gave up a rollup's figures that the backup had

Found by a reading of the limits that the documents admitted. `tests/bugs/admitted/bug_repair_gives_up_figures_that_backup_has.py` shows it.

**How it showed.** The lost segment had been rewritten since the backup.

**Cause.** The search of a backup left rollups out, since figures may be partial.

**Fix.** It takes those that the backup's own catalog had sealed, less what was deleted since.

**Cost.** None.

**Tests.** The script, with and without `--control`. A bucket that got rows after the backup is in `crates/shard/tests/shard/lost_past.rs`.
