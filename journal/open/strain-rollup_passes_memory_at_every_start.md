# Rollup passes memory at every start

Script: `tests/bugs/strain/bug_rollup_passes_memory_at_every_start.py`. Found by an independent tester of 0.8.0.

**How it shows.** A rollup of millions of series, or of a history with gaps between its buckets, takes its owner past its memory, and again after every restart.

**Cause,** model-labelled and as of 0.8.0. crates/segment/src/scan/rollup/stale.rs:86 gathers every series of a table in one map, with its key and a range for each run of stale buckets. Nothing bounds or counts that. A step is sized by stored bytes, up to 256 MiB, and is cut only by time (`reach` in crates/shard/src/rollup.rs). Nothing is committed until it ends, so each new owner begins it anew.

**Attempts.** None yet.
