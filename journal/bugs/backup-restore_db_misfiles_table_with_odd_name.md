# `restore --db` misfiled a table with an odd name

Found by an independent test of backups, before this round's fixes. `tests/bugs/backup/bug_restore_db_misfiles_table_with_odd_name.py` shows it.

**How it showed.** Rows of a table whose name begins with a byte-order mark went to the table without it. An empty table `#notes` stopped the run.

**Cause.** A mark at the start of a request is skipped. The check for `#` did not ask whether there were rows.

**Fix.** Each request begins with an empty line, and the check applies only to rows. See [the
design](backup-restore_db_leaves_out_retention_policies.md).

**Cost.** None.

**Tests.** The script, with and without `--control`.
