# `restore --db` lost a table's own retention

Found by an independent test of backups, before this round's fixes. `tests/bugs/backup/bug_restore_db_loses_own_retention_of_table.py` shows it.

**How it showed.** A later change to the database's period destroyed rows that were to be kept for ever.

**Cause.** It compared the periods in effect.

**Fix.** A table gets a period if it had one of its own. See [the design](backup-restore_db_leaves_out_retention_policies.md).

**Cost.** None.

**Tests.** The script, with and without `--control`.
