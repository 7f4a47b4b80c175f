# Backup of fork replaces backup of its source

Found by an independent tester of 0.9.0.

**How it showed.** A backup of a fork into its source's place replaces the source's only backup, with success, and the source's own backups are refused from then on.

**Cause, as the tester read it.** A fork keeps its source's cluster ID and log, and its parting entry (`Catalog::forked`, crates/catalog/src/draft/forks.rs) is an ordinary one. So `kinship` in crates/repair/src/history.rs says `Continues`, `cluster_after` lets the run go on, and `Run::finish` deletes every segment that the fork has dropped. `close_if_moved` does see that the bucket is another (`move/source`), and only notes it. The source is then `Forked` from its own backup.

**Attempts.** None yet.

**Test.** `tests/bugs/forks/bug_backup_of_fork_replaces_backup_of_its_source.py`.
