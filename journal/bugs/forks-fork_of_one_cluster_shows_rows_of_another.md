# Fork of one cluster shows rows of another

Found by an independent tester of 0.9.0.

**How it showed.** `up --fork-of B --dir trial` serves the rows of another cluster, A, if `trial` holds an earlier fork of A, and says only "This is a fork, of its source".

**Cause.** `plan_fork` in src/up/mod.rs takes any source for a new address of the old one, and calls `set_origin` without comparing cluster IDs or histories. So the earlier fork is opened, and its loans are from then on asked of the wrong bucket, also when it is next opened by its folder alone.

**Fix.** `fork/lineage.json` has the last shared entry and its hash. The origin is replaced only by a bucket that has that entry.

**Cost.** A fork that 0.9.0 began has no such note, and takes new keys but no new address.

**Test.** `tests/bugs/forks/bug_fork_of_one_cluster_shows_rows_of_another.py`.
