# `restore --db` lost the units of a wide table

Found by an independent test of backups, before this round's fixes. `tests/bugs/backup/bug_restore_db_loses_units_of_wide_table.py` shows it.

**How it showed.** Columns after the 10,000th lost their notes, and their types if they had no value.

**Cause.** Only the columns of the request that creates the table were walked.

**Fix.** Those that do not fit in that request are added by lines at time 0, which are deleted before the real rows come. Notes are copied for all.
See [the design](backup-restore_db_leaves_out_retention_policies.md).

**Cost.** None.

**Tests.** The script, with and without `--control`.
