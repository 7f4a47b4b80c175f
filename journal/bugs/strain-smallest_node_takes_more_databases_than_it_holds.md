# Smallest node takes more databases than it holds

Script: `tests/bugs/strain/bug_smallest_node_takes_more_databases_than_it_holds.py`. Found by an independent tester of 0.8.0.

**How it shows.** A node of 320 MiB takes all 10,000 databases that the limits allow, passes its memory, and passes it again after each restart.

**Cause,** model-labelled and as of 0.8.0. Each shard costs its owner about 35 KB of the quarter that no share counts (docs/limits.md), and nothing limits a node's shards by its memory.

**Fix.** The coordinator takes a database for each 35 KB of its `--memory` above 176 MiB, times the workers less one, and answers 400 past that. A node that is away counts as that one,
so a roll does not lower the limit. From 512 MiB on, one node takes all 10,000. A replay refuses nothing. The script now makes 4,314, with peaks of 265 MiB, and 290 MiB after the restart.

**Cost.** None.

**What is left.** The catalog does not know each node's memory, so a node that is smaller than the coordinator is not protected. Nor are the survivors of a second failure.

**Tests.** The script; `databases_must_fit_the_workers_without_one_of_them`.
