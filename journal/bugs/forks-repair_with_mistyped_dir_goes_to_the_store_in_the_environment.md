# Repair with mistyped dir goes to the store in the environment

Found by an independent tester of the operator's tools.

**How it showed.** `repair --accept-loss --dir FORK` still repairs the fork's source, and gives up its rows, if that folder is mistyped or cannot be read.

**Cause.** `WhichBucket::store` in src/bucket.rs compares the two only if `local_store(&self.dir).ok()` gives one, and otherwise passes over a `--dir` that was given.

**Fix.** That of [the same slip with the right folder](forks-repair_of_fork_goes_to_the_store_in_the_environment.md): a folder without a cluster is refused, unless the store is given as a flag.

**Cost.** None.

**Test.** `tests/bugs/forks/bug_repair_with_mistyped_dir_goes_to_the_store_in_the_environment.py`.
