# A merge on a full store kept a dropped table from being freed

Script: `tests/bugs/recovery/bug_merge_on_full_disk_keeps_dropped_table.py`. Found by an independent tester of the operator's tools.

**How it showed.** Once a shard had begun a merge on a full store, no drop in it freed anything, so every write stayed refused until its node restarted. 0.8.0 does the same.

**Cause.** The merge repeated its refused put for ever, and held the lock that `reclaim` needs to unlist a segment.

**First attempt.** The merge gave up at the first 507 that it saw. But the bucket repeats such a put for 20 s before it reports it, and the script ran out of time.

**Fix.** A merge, a step of a rollup or a new volume gives up after 2 s without room, deletes what it has written, and tries again 10 s later. Flushes still wait.

**Cost.** While a store is full, each shard with a merge due builds its first segment again every 12 s. An order to compact fails, where it waited.

**Tests.** The script.
