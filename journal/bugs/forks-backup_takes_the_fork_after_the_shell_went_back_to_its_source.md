# Backup takes the fork after the shell went back to its source

Found by an independent tester of the fixes.

**How it showed.** Once a shell has run a fork's `export` line, its source's line no longer leads back: writes go to the source, and `backup` silently copies the fork. Release 0.9.0 does not have this.

**Cause.** `welcome` in src/up/mod.rs adds `WINDLASS_CLUSTER_DIR` only to a fork's line, so the source's leaves it set. `WhichBucket::store` in src/bucket.rs does not hold that folder against `WINDLASS_URL`.

**Fix.** A command that takes its folder from `WINDLASS_CLUSTER_DIR` is refused while `WINDLASS_URL` is no node of that cluster.

**Cost.** A shell with that variable and a balancer's URL needs `--dir`. A plain `windlass up` there still opens the fork, and says so.

**Test.** `tests/bugs/forks/bug_backup_takes_the_fork_after_the_shell_went_back_to_its_source.py`.
