# Stand ins refuse writes while they replay a zone

Found by an independent tester of 0.9.0.

**How it showed.** When a zone is lost, the others refuse writes while they replay its last minute, though they carry the same load without it.

**Cause, as the tester read it.** `Planner::rescue` in crates/cluster/src/placement.rs hands over all shards at once, and each then replays in `catch_up` of crates/shard/src/stream/follow.rs. That runs on the event loop, at the priority of requests, with no bound on how many do so at a time. So the loop lags, the window of crates/door/src/admission narrows, and live writes are shed, of databases that have not moved too. This is from reading.

**Fix.** A replay works in turns of 64 KiB, and all of a node's replays now share one turn for each two cores (`apply` in crates/shard/src/stream/follow.rs). A request so waits for one turn in each round of the event loop, where it waited for a dozen.
The longer the requests' queue, the less of the loop the replay gets. None of 2,414 writes failed, against 55 of 2,410 without it. That is one run of each, and the two nodes were 68% busy in the first and 80% in the second.

A thread of low priority was not tried. Under a quota it takes the loop's time all the same, and it would hold the shard's lock while it waits for a core.

**Cost.** All the shards are replayed side by side, so none is done early: their queries waited up to 17 s. Heirs are still chosen shard by shard.

**Test.** `tests/bugs/limits/bug_stand_ins_refuse_writes_while_they_replay_a_zone.py`.
