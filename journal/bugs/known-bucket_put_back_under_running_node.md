# A writer did not notice that its slots had gone

Script: `tests/bugs/known/bug_bucket_put_back_under_running_node.py`. An independent test of the documented exceptions showed it,
before this round's fixes. [The family](backup-writes_vanish_after_flushed_slots_are_lost.md).

**How it showed.** The bucket was put back by ten slots and no catalog entry. The node went on acknowledging, and after a crash the table
could not be read.

**Cause.** A writer never looked at what it had put, so the only good copy of those rows ended with the process.

**Fix.** Before each trim, about every 5 s, the writer lists its slots from the last one that it has checked. If one is gone, it logs that,
and has every shard flushed that has unflushed rows up to there. The floor then passes the hole.

Putting the slots back from memory was rejected: the writer keeps them for 90 s at most, while the owners have every unflushed row. So
was a get of the last slot beside each put. With several puts in flight, that slot can be one that landed after the loss.

**Cost.** One listing for each trim while the stream has slots, about $3 a month on S3.

**What is left.** A crash in the seconds before the flush loses the rows of the lost slots. Their shards then stop with an error.

**Tests.** The script, and `rows_whose_slots_vanish_under_their_writer_are_flushed` in `crates/shard/tests/shard/streams.rs`.
