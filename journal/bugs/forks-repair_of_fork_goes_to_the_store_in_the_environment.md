# Repair of fork goes to the store in the environment

Found by an independent tester of 0.9.0.

**How it showed.** `repair --accept-loss --dir FORK` repairs the fork's source, and gives up its rows, if the variables by which the fork was made are still set.

**Cause.** `WhichBucket::store` in src/bucket.rs prefers any endpoint to `--dir`, and does not ask whether it came from a variable while `--dir` came from the command line. No command prints which bucket it has taken, and the fork has the source's cluster ID and keys of objects, so the output looks the same.

**Fix.** `WhichCluster::beside` is the one check of `--dir` against `--store`, `--segment-store` and `--url`, as flags or variables. A conflict is refused, as is a folder without a cluster beside a variable. The commands heed `WINDLASS_CLUSTER_DIR`, which a fork's `export` line sets and a flag beats.

**Attempts that failed.** The first fix had two checks, compared only endpoints, and passed over a misspelt folder.

**Cost.** A shell that has both `WINDLASS_CLUSTER_DIR` and the variables of another cluster must unset one.

**Test.** `tests/bugs/forks/bug_repair_of_fork_goes_to_the_store_in_the_environment.py`.
