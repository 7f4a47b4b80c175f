# `restore --db` failed on a dropped table of a rollup

Found by an independent test of backups, before this round's fixes. `tests/bugs/backup/bug_restore_db_fails_on_dropped_table_of_rollup.py` shows it.

**How it showed.** It ended with "table not found".

**Cause.** A table whose drop could be undone was named in the rollup, and had not been copied.

**Fix.** A rollup names only the tables that were copied, by their IDs. See [the design](backup-restore_db_leaves_out_retention_policies.md).

**Cost.** None.

**Tests.** The script, with and without `--control`.
