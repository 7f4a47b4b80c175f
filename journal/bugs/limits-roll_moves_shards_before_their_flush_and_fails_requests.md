# Roll moves shards before their flush and fails requests

Found by an independent tester of 0.9.0.

**How it showed.** A planned roll of three nodes fails requests under a load that two of them carry with ease, since shards move unflushed, and move again.

**Cause, as the tester read it.** `Steward::move_in_waves` in crates/cluster/src/steward.rs waits 2 s for the flush (`PATIENCE` in survey.rs; 6 s for a heavy shard), and then moves the shard all the same, in a drain and when taking it home. The new owner's claim fences the flush, so it replays a minute of rows from the store, while the old owner still has them. Queries wait 10 s for that and get 503, and writes are refused as backlog. The restarted node is ready before it has a shard, so the roll drains the next (`Fleet::is_ready` in src/upgrade/fleet.rs). Shards that are still replaying then move, and start again.

**Fix.** [Moves wait for their next owner](../follow-first.md), splits during a roll for their flush, and the roll for both. With an optimised build on cores of its own, none of 7,108 and 10,343 requests failed in two runs, at loads of 1.2 and 1.4 nodes. The slowest took 0.4 s. The final build failed none of 9,697 at 1.9 nodes.

**Attempts.** A first version, without the cordon and with forced splits, was run only as a debug build on a crowded machine. It failed 59 and 16 requests where its control failed 92, which showed nothing. It was not run again on quiet cores, so the share of each part is not known.

**Cost.** The roll of three nodes took 45 and 90 s, most of it in homecomings.

**Test.** `tests/bugs/limits/bug_roll_moves_shards_before_their_flush_and_fails_requests.py`.
