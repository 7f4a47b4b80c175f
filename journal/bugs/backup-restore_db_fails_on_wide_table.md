# `restore --db` failed on a wide table

Found by an independent test of backups, before this round's fixes. `tests/bugs/backup/bug_restore_db_fails_on_wide_table.py` shows it.

**How it showed.** With 20,000 columns it spun for a minute, and its scan timed out.

**Cause.** Each row looked every column up in a list, on the thread of the node that was being read.

**Fix.** Columns are looked up once for each batch, empty ones are left out, and the loop yields. See [the
design](backup-restore_db_leaves_out_retention_policies.md).

**Cost.** None.

**Tests.** The script, with and without `--control`.
