# Burst of series gets anothers writes refused

Found by an independent tester of 0.9.0.

**How it showed.** One database's burst of new series fills the memory for unflushed rows, and the steady writes of a smaller database are refused.

**Cause, as the tester read it.** `has_memory` in crates/shard/src/stream/follow.rs has one budget, `Owner::unflushed`, for all shards. Once `meters` has filled it, no shard fetches its rows. Those of `phasors` wait in the stream until `is_backed_up` in crates/stream/src/index.rs finds 16 MiB that are 3 s old, and its writes are refused. All wait for the flush of `meters`, which takes seconds at low priority.

**Fix and cost.** Those of [the same fault on separate machines](burst-takes-all-memory-for-unflushed-rows.md), which 0.9.0 lacked. With it, none of the steady database's 4,274 writes failed, and the slowest took 0.9 s.

**Test.** `tests/bugs/limits/bug_burst_of_series_gets_anothers_writes_refused.py`.
