# Each move of a busy shard caused the next

Found by the builder of admission, with the utility mix on separate machines.

**How it showed.** The batteries sent 15 million points a second, and their owners reported 66. They were cut from 2 shards to 9, and moved for minutes. Nodes read 180 MB a second of slots from the store, and queries waited 25 s.

**Cause.** The steward gave up on a flush after 2 s, so the new owner replayed everything. It then applied the rows that had come meanwhile as fast as it could, and its meter took that for a surge.

**Fix.** A meter believes no surge until its owner has once been level with the stream. A shard of a million points a second gets 20 s for its flush, or 6 in a drain.

**Cost.** Relief of such a shard comes that much later: 11 s in one run. A second split of a real step is found by the average, some seconds later.

**Test.** `what_came_during_a_replay_counts_for_all_of_its_time` in `crates/shard/src/meter.rs`. The longer wait has no test. There is no script, since it needs several machines.
