# Repair of lost close of stream runs away

Found by an independent tester of 0.9.0.

**How it showed.** If the lost end of the log had closed a stream, `repair --accept-loss` takes all the machine's memory, and so does every later repair, verify or backup.

**Cause.** A closed stream leaves a table of contents for the slots `end..u64::MAX` (`Packer::close`, crates/stream/src/writer/trim/pack.rs). `Remains::find` in crates/repair/src/lost_end/reshaped.rs takes `slots.end` of every table for a slot that was used, and `return_to_routes` stores the largest in the stream's landmark: `cluster/landmarks/s1-1` then holds ff ff ff ff ff ff ff ff ff 01. `known_end` believes it, and `check` in crates/repair/src/slots.rs collects a key and a future for each slot up to it. The landmark stays in the bucket, so `verify` and `backup` run away too, at about 2 GB a second, and nodes that were started on such a bucket stopped with "an internal invariant is broken". So the cluster stays down, though its rows are intact.

**Fix.** `stream_ends::fit` takes only true slots for a stream's end, and deletes the closing table of a stream that is open again. Every repair first looks for a landmark or a manifest that names `NO_END`, and fits those streams again, so a bucket that 0.9.0 or 0.8.1 has marked is mended. Until then a node does not seal there, and it, `verify` and `backup` say to repair. A number that would leave over a million slots missing is refused before anything is allocated.

**Attempts that failed.** The first fix only bounded the number. That left a marked bucket down for good, and the same number in manifests would have had shards pass over every later write.

**Cost.** None.

**Test.** `tests/bugs/forks/bug_repair_of_lost_close_of_stream_runs_away.py`. `tests/bugs/forks/bug_bucket_that_a_runaway_repair_marked_stays_down.py` has the earlier release mark the bucket and try its nodes on it. It held from both 0.8.1 and 0.9.0.
