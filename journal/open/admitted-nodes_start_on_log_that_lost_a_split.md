# Nodes start on log that lost a split

Script: `tests/bugs/admitted/bug_nodes_start_on_log_that_lost_a_split.py`. Found by an independent tester of 0.8.0.

**How it shows.** Nodes start on a log that has lost a split, and acknowledge writes. The database can then never be read, and `repair` calls the bucket sound.

**Cause,** model-labelled and as of 0.8.0. crates/shard/src/files.rs:66 lets a start pass where `--accept-loss` could not give the entries up. The start takes their numbers, so the backup's no longer fit. The parent's manifest is sealed, so it is never claimed (crates/shard/src/claim.rs:152), and the audit takes that for a split that is under way.

**Attempts.** None yet.
