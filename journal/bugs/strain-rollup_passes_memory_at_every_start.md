# Rollup passes memory at every start

Script: `tests/bugs/strain/bug_rollup_passes_memory_at_every_start.py`. Found by an independent tester of 0.8.0.

**How it shows.** A rollup of millions of series, or of a history with gaps between its buckets, takes its owner past its memory, and again after every restart.

**Cause,** model-labelled and as of 0.8.0. crates/segment/src/scan/rollup/stale.rs:86 gathers every series of a table in one map, with its key and a range for each run of stale buckets. Nothing bounds or counts that. A step is sized by stored bytes, up to 256 MiB, and is cut only by time (`reach` in crates/shard/src/rollup.rs). Nothing is committed until it ends, so each new owner begins it anew.

**Fix.** A table's series are taken in passes, each a run of places whose stale buckets fit in 32 MiB, or 4 MiB on the smallest node. A search that passes that gives
up, and begins again with the run cut by what it had found. The next run is sized by the last. A step still commits once, so no manifest changes. Queries take the same passes.
One series cannot be parted, so past an eighth of the room its shortest gaps count as stale too: any bucket between two stale ones may be computed from raw rows.
A step also lists its columns from 32 pieces of an index at a time, and a slice hands its rows over at each MiB, since each repeats its key.

Halving the run of places was dropped on paper: the series of one value of `--by` lie within 2^32 places, which takes 32 tries to reach.

**Result,** on 320 MiB until the rollup had caught up, with right counts and sums before and after: 266 MiB for 4 million meters, 202 MiB for the hourly year, and 185 MiB
for one series with 6 million buckets that do not adjoin.

**Cost.** None where one pass is enough. Otherwise each pass opens its pieces of the indexes and looks through the memtables again. An index of the first or second format is read whole for each.

**Tests.** The script; `bug_query_of_a_rollup_that_is_behind_passes_memory.py`, which checks figures; `series_whose_stale_buckets_take_many_passes_agree_with_the_model`.
