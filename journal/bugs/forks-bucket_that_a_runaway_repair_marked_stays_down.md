# A bucket that a runaway repair has marked stays down

- **Found by** a developer, as what the first fix of [the runaway repair](forks-repair_of_lost_close_of_stream_runs_away.md) left.
- **How it showed:** after `repair --accept-loss` of 0.8.1 or 0.9.0 had taken all memory, the bucket could be neither repaired nor started, though its rows were intact.
- **Cause:** that repair had stored the end of a closed stream's table of contents, which is no slot, in the stream's landmark and in manifests.
- **Fix:** every repair first looks for that number, and fits those streams to their true ends. Until then no node seals there, and nodes, `verify` and `backup` say to repair.
- **Attempt that failed:** only bounding the number, which left such a bucket down for good.
- **Cost:** none.
- **Test:** `tests/bugs/forks/bug_bucket_that_a_runaway_repair_marked_stays_down.py`.
