# A fork's backup replaced its source's

Found by an independent tester of forks, in 3 of 3 runs. No release had it.

**How it showed.** `backup PLACE --dir trial`, into the source's place, succeeded. A table that the fork had dropped was gone from the backup, and the source's own backups there were then refused.

**Cause.** A fork's log goes on from its source's, which is all that a backup asks. The fork's promise to harm nothing had been checked against the source's bucket and nodes, and not its backups.

**Fix.** The fork's mark names the entry that parts it from its source. It may add only to a backup that has that entry. The backup command of 0.8.1 knows nothing of this.

**A sibling.** `--dir trial` was passed over in silence by `restore --db`, and by every command while `WINDLASS_STORE` was set, so they acted on the source. The first now follows it, and two different clusters are refused.

**Test.** `a_command_for_a_fork_touches_neither_its_source_nor_that_ones_backup` in `tests/cluster/forks.rs`.
