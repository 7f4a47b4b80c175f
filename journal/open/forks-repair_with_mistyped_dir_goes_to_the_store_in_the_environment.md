# Repair with mistyped dir goes to the store in the environment

Found by an independent tester of the operator's tools.

**How it showed.** `repair --accept-loss --dir FORK` still repairs the fork's source, and gives up its rows, if that folder is mistyped or cannot be read.

**Cause, as the tester read it.** `WhichBucket::store` in src/bucket.rs compares the two only if `local_store(&self.dir).ok()` gives one, and otherwise passes over a `--dir` that was given.

**Attempts.** None yet.

**Test.** `tests/bugs/forks/bug_repair_with_mistyped_dir_goes_to_the_store_in_the_environment.py`.
