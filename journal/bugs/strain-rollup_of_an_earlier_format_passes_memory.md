# A rollup of an earlier format passes memory

Script: `tests/bugs/strain/bug_rollup_of_an_earlier_format_passes_memory.py`. Admitted by the author of [an earlier fix](../bugs/strain-scan_of_an_earlier_format_passes_memory.md).

**How it shows.** A new rollup of 4 million series that 0.6.0 had stored took a node of 320 MiB to 472 MiB, and had stored nothing after a minute. A lookup of 999 of them by `IN` took it to 389 MiB, and a query
that was refused to 417. About 95 MiB of each is the code of a debug build.

**Cause,** model-labelled. Indexes of the formats before 0.8.0 cannot be read in bands, and only whole scans of queries are refused for them.

**Fix.** A step first rewrites such segments in the third format, one at a time, for as long as the indexes of one time would not fit a scan (`renew_crowded` in `crates/shard/src/compact.rs`).

That alone left peaks of 341 to 441 MiB. They were not the rollup's: the upgrade's own test queries each decoded a whole index of 1.3 million series before they were refused, since an index was judged by its stored size,
and the first not at all. The same made `bug_scan_of_an_earlier_format_passes_memory.py` fail now and then. A query, or a lookup, is now refused before it decodes a large old index that the process has no room for. The peaks are now 217 MiB, and 257 in that other script.

**Cost.** The rollup begins later, by the rewriting. A query that would have ended within a few percent of `--memory` can be refused.

**What is left.** Segments that are bound in volumes are not rewritten first.

**Test.** The script.
