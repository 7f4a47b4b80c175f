# Repair of lost close of stream runs away

Found by an independent tester of 0.9.0.

**How it showed.** If the lost end of the log had closed a stream, `repair --accept-loss` takes all the machine's memory, and so does every later repair, verify or backup.

**Cause, as the tester read it.** A closed stream leaves a table of contents for the slots `end..u64::MAX` (`Packer::close`, crates/stream/src/writer/trim/pack.rs). `Remains::find` in crates/repair/src/lost_end/reshaped.rs takes `slots.end` of every table for a slot that was used, and `return_to_routes` stores the largest in the stream's landmark: `cluster/landmarks/s1-1` then holds ff ff ff ff ff ff ff ff ff 01. `known_end` believes it, and `check` in crates/repair/src/slots.rs collects a key and a future for each slot up to it. The landmark stays in the bucket, so `verify` and `backup` run away too, at about 2 GB a second, and nodes that were started on such a bucket stopped with "an internal invariant is broken". So the cluster stays down, though its rows are intact.

**Attempts.** None yet.

**Test.** `tests/bugs/forks/bug_repair_of_lost_close_of_stream_runs_away.py`.
