# Stand ins refuse writes while they replay a zone

Found by an independent tester of 0.9.0.

**How it showed.** When a zone is lost, the others refuse writes while they replay its last minute, though they carry the same load without it.

**Cause, as the tester read it.** `Planner::rescue` in crates/cluster/src/placement.rs hands over all shards at once, and each then replays in `catch_up` of crates/shard/src/stream/follow.rs. That runs on the event loop, at the priority of requests, with no bound on how many do so at a time. So the loop lags, the window of crates/door/src/admission narrows, and live writes are shed, of databases that have not moved too. This is from reading.

**Attempts.** None yet.

**Test.** `tests/bugs/limits/bug_stand_ins_refuse_writes_while_they_replay_a_zone.py`.
