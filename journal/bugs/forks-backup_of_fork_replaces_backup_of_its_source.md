# Backup of fork replaces backup of its source

Found by an independent tester of 0.9.0.

**How it showed.** A backup of a fork into its source's place replaces the source's only backup, with success, and the source's own backups are refused from then on.

**Cause.** A fork keeps its source's cluster ID and log, and its parting entry (`Catalog::forked`, crates/catalog/src/draft/forks.rs) is an ordinary one. So `kinship` in crates/repair/src/history.rs says `Continues`, `cluster_after` lets the run go on, and `Run::finish` deletes every segment that the fork has dropped. `close_if_moved` does see that the bucket is another (`move/source`), and only notes it. The source is then `Forked` from its own backup.

**Fix.** `kinship` reads the entries that only one side has, and calls the two forked if one of those is a fork's first. That entry is known by its contents (`Entry::begins_a_fork`), so forks of 0.9.0 count too, and `repair --backup` is covered in both directions.

**Attempts that failed.** The first fix took the parting entry from the name of the fork's restore. That worked in one direction, for one command, and not in a bucket that was restored from a fork's backup.

**Cost.** A backup reads the entries since the last one once more. 0.9.0's and 0.8.1's own `backup` still does not know.

**Test.** `tests/bugs/forks/bug_backup_of_fork_replaces_backup_of_its_source.py`.
