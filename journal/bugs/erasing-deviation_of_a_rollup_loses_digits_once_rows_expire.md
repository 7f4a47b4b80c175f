# A rollup's deviation lost digits once its rows had expired

Found by an independent tester. `tests/bugs/erasing/bug_deviation_of_a_rollup_loses_digits_once_rows_expire.py` shows it.

**How it showed.** 600 readings near 123,456,789 differed by under 0.01. Their `stddev` changed in its seventh digit.

**Cause.** A bucket's mean came from its sum, and was rounded again at each merge.

**Fix.** A bucket whose values hardly differ stores what its mean has over sum / count. Buckets are merged around one origin, and rounded once. The remainder is a *share* of the mean: 0.8.1 passes over the
column, and leaves it stale when it computes the bucket again, which is then off by no more than without it. So a lowering has nothing to undo. An absolute offset would have needed a rewrite of every rollup.

**Cost.** 8 bytes and one more pass for such buckets. Partial results of several shards or slices still meet as floats, as those of raw rows do. Buckets from before 0.9.0's level have no remainder.

**Tests.** The script, and `crates/segment/src/scan/rollup/mean.rs`.
