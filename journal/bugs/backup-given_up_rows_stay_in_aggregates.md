# Rows that were given up stayed in aggregates

Found by an independent test of backups, before this round's fixes. `tests/bugs/backup/bug_given_up_rows_stay_in_aggregates.py` shows it.

**How it showed.** The table had 3,600 rows, and `count(v)` was 7,200.

**Cause.** A bucket is computed again only if it still has a raw row.

**Fix.** `void_rollups` rewrites the rollup's segments without the buckets over the lost rows. Buckets whose raw rows have been let go are final, and
stay. See [the design](backup-repair_forgets_segments_that_backup_has.md).

**Cost.** None.

**Tests.** The script, with and without `--control`.
