# Cold lookups hold up flushes and writes

Found by an independent tester of 0.9.0.

**How it showed.** While latest rows are read cold, a node's flushes wait behind their gets, and it refuses writes with its cores idle.

**Cause, as the tester read it.** `lane` in crates/blob/src/s3/keys.rs puts the gets and the puts of segments into one lane, and `place_in_lane` in endpoints.rs lets 16 go at a time, in the order in which they came. A lookup is exempt from its database's `flooding` (crates/sql/src/engine.rs), and starts up to 32 gets. So 512 of them queue thousands, and each put of a flush waits behind all. The memory for unflushed rows fills, and the stream's writer refuses.

**Fix.** [Gets of blocks have a lane of their own](cold-lookups_of_meters_take_every_place.md), which 0.9.0 lacked. That alone makes the script hold: none of 2,001 writes failed. Large gets could still queue ahead of a flush,
a reel or a cut, so puts now have their own lane too. `a_put_passes_any_number_of_large_gets` tests that.

**Cost.** Up to 16 more connections to each store process. Databases do not yet have fair shares of the lanes for gets.

**Test.** `tests/bugs/limits/bug_cold_lookups_hold_up_flushes_and_writes.py`.
