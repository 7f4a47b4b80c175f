# Latest readings of millions get 400

Script: `tests/bugs/strain/bug_latest_readings_of_millions_get_400.py`. Admitted by the authors of 0.8.0.

**How it shows.** The latest reading of each of millions of devices gets 400 for memory, and so does a later branch of `UNION ALL` with very many groups. The node stays within its memory.

**Cause,** model-labelled. crates/sql/src/general/latest.rs merges the owners' rows in memory, also in the plan that is to spill. A query can take that plan only until its first batch.

**Attempts.** On paper only. Parts by ranges of the tag would each test every series: 10 million devices need some hundreds of parts of 4 s each, which is past the time limit. Parts by runs of
places would read each series once, but a scan has no field for them, and one needs a new level. Holding a union's first batch back until its other branches have their groups can wait for good under a join.
