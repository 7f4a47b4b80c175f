# Scan of long tags passes memory

Script: `tests/bugs/strain/bug_scan_of_long_tags_passes_memory.py`. Found by an independent tester of 0.8.0.

**How it shows.** A query as small as `SELECT * FROM t LIMIT 1` takes as much memory as all the table's series keys together, if their tags are long.

**Cause,** model-labelled and as of 0.8.0. crates/segment/src/engine.rs:66 calls a set crowded by the number of its series, whatever their keys take. The indexes of all other sets are decoded whole (crates/segment/src/scan/plan/open.rs:162), and a round that has too many of them can end only at a time, which parts none of these.

**Fix.** A round counts the bytes of the indexes that it has decoded. Past twice the cache of indexes, or twice the room at which time ends a round, it defers the rest to bands.
It opens only as many segments at once as may fit, at 128 KiB a piece. A band counts each piece as 512 series at least, which bounds its keys.

Calling a set crowded by its pieces was dropped on paper: a root cannot tell long keys from long histories, and those would have lost their place in the cache.

**Cost.** A round of several segments looks each up once more in the cache. One whose indexes are larger than the cache could keep now runs in bands.

**What is left.** Indexes of the first and second formats, or in another order than most, cannot be deferred.

**Tests.** The script, in which both queries are answered, with a peak of 442 MiB.
