# Segments that an earlier release had left in a forgotten shard's folder were never deleted

Found by the simulation's author, as the part of [an earlier bug](writes-forgotten_ancestor_keeps_its_segments.md) that its fix did not reach. Under 0.6.0 it takes a split, a restart
within half a minute of a compaction or a delete, and a merge. No query read those segments, but rows in them that were deleted or had expired stayed readable in the bucket.

**Cause.** Sweeps look only in the folders of living shards and their ancestors. The earlier fix keeps a shard among those until its folder is empty, which does nothing for one that is
forgotten already, nor for a put that a paused owner makes later.

**Fix.** The owner of a database's first shard lists the other folders, after its takeover and then hourly. It reads the catalog after that listing, and then every living shard's manifest.
It deletes the segments of shards that neither names, once older scans have ended. A manifest that is missing, damaged or an old copy stops it. `crates/shard/src/forgotten.rs` has the argument.

Two other ways to find them were weighed. Listing the whole database costs a request for each thousand segments of its history, every time. Listing each ID that is not living costs
a request for each database and former shard, since the catalog no longer says whose an ID was. So the listing jumps over each living folder as it comes to it.

**Cost.** For a database that was ever split, one listing an hour, and one more request for each living folder in which a page ends.

**Test.** `erasing/bug_forgotten_shard_keeps_deleted_rows.py`, on a bucket that 0.6.0 wrote, and two tests of forgotten shards in `crates/shard/tests/shard/merges.rs`.
