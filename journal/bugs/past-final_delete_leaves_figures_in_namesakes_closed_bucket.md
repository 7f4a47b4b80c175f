# A final delete left its value in a dropped namesake's closed bucket

Found by an independent tester. `tests/bugs/past/bug_final_delete_leaves_figures_in_namesakes_closed_bucket.py` shows it.

**How it showed.** After an undrop, the erased reading was that bucket's `max`.

**Cause.** The repeated delete was narrowed to whole buckets, since a closed one cannot be divided.

**Fix.** It is repeated as it is. Any delete voids the buckets that it reaches into, so the series loses that bucket. The narrowing is gone. To refuse was tried in an earlier release, and made a dropped table block erasures.

**Cost.** An undrop lacks the figures of that series' other rows in up to two buckets of each rollup.

**Tests.** The script, and the model in `crates/shard/tests/shard/restores/erased/figures.rs`.
