# Roll moves shards before their flush and fails requests

Found by an independent tester of 0.9.0.

**How it showed.** A planned roll of three nodes fails requests under a load that two of them carry with ease, since shards move unflushed, and move again.

**Cause, as the tester read it.** `Steward::move_in_waves` in crates/cluster/src/steward.rs waits 2 s for the flush (`PATIENCE` in survey.rs; 6 s for a heavy shard), and then moves the shard all the same, in a drain and when taking it home. The new owner's claim fences the flush, so it replays a minute of rows from the store, while the old owner still has them. Queries wait 10 s for that and get 503, and writes are refused as backlog. The restarted node is ready before it has a shard, so the roll drains the next (`Fleet::is_ready` in src/upgrade/fleet.rs). Shards that are still replaying then move, and start again.

**Attempts.** [Moves now wait for their next owner](../follow-first.md), and the roll for the moves. That took the script from 679 failures to 59 and 16, none of them a query. But the machine was so crowded that its control failed 92, so it stays open until it holds on a quiet one. Splits that relieve an owner are still made when their flush is late.

**Test.** `tests/bugs/limits/bug_roll_moves_shards_before_their_flush_and_fails_requests.py`.
