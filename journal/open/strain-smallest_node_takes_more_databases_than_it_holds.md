# Smallest node takes more databases than it holds

Script: `tests/bugs/strain/bug_smallest_node_takes_more_databases_than_it_holds.py`. Found by an independent tester of 0.8.0.

**How it shows.** A node of 320 MiB takes all 10,000 databases that the limits allow, passes its memory, and passes it again after each restart.

**Cause,** model-labelled and as of 0.8.0. Each shard costs its owner about 35 KB of the quarter that no share counts (docs/limits.md), and nothing limits a node's shards by its memory.

**Attempts.** None yet.
