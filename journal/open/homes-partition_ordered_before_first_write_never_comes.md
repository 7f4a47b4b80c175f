# Partition ordered before first write never comes

Script: `tests/bugs/homes/bug_partition_ordered_before_first_write_never_comes.py`. Found by an independent tester of 0.8.0.

**How it shows.** `database partition --by TAG` never takes effect if it is given before a table has the tag, unless the database becomes busy.

**Cause,** model-labelled and as of 0.8.0. The steward notes a wanted tag that no table has as unknown (crates/cluster/src/steward/partitions.rs:95, 113), and from then on looks only at the tables of sampled rows. The owner of a database's only shard sends no samples below a quarter of `--split-above` (crates/shard/src/shards/profile.rs:50).

**Attempts.** None yet.
