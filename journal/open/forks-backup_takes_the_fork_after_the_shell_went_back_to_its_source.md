# Backup takes the fork after the shell went back to its source

Found by an independent tester of the fixes.

**How it showed.** Once a shell has run a fork's `export` line, its source's line no longer leads back: writes go to the source, and `backup` silently copies the fork. Release 0.9.0 does not have this.

**Cause, as the tester read it.** `welcome` in src/up/mod.rs adds `WINDLASS_CLUSTER_DIR` only to a fork's line, so the source's leaves it set. `WhichBucket::store` in src/bucket.rs does not hold that folder against `WINDLASS_URL`.

**Attempts.** None yet.

**Test.** `tests/bugs/forks/bug_backup_takes_the_fork_after_the_shell_went_back_to_its_source.py`.
