# A restored database lacked what only its rollup held

Found by the project's own list of limits, before this round's fixes. `tests/bugs/known/bug_restored_database_lacks_its_rollup.py` shows it.

**How it showed.** The rollup counted 1 row of 101, after a warning and status 0.

**Cause.** Rollups are computed anew from raw rows, and no request can write figures.

**Fix.** The command counts each rollup's rows up to the retention's cut-off, and the raw ones. If the rollup has more, it says how many and needs
`--accept-loss`. See [the design](backup-restore_db_leaves_out_retention_policies.md).

**Cost.** Such a database is restored only with that flag, and the status is 1.

**Tests.** The script, with and without `--control`.

**Still open.** The figures themselves come back only with the whole cluster.
