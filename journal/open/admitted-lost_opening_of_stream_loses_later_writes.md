# Lost opening of stream loses later writes

Script: `tests/bugs/admitted/bug_lost_opening_of_stream_loses_later_writes.py`. Found by an independent tester of 0.8.0.

**How it shows.** Nodes start on a log that has lost the opening of a stream, and give its ID out again. Writes that they acknowledge later then never show.

**Cause,** model-labelled and as of 0.8.0. crates/shard/src/files.rs:66 lets a start pass where `--accept-loss` could not give the entries up. The next stream gets the lost one's ID and begins at slot 0, while the manifests say that it is flushed far beyond that. So the owners pass over the new slots.

**Attempts.** None yet.
