# Sparse or uneven rows outstayed their quarter of a segment

Found by a test, once a reader of the changed tests had its workload put back.

**How it showed.** A segment kept more expired rows than the manual allows.

**Cause.** Their share was estimated from each chunk's span of time.

**Fix.** If the estimate is too low to act on, the rows are counted: from the index if they are evenly spaced, and otherwise from their times.

**Cost.** A read of the times of the uneven chunks that span the cut-off, at each look.

**Tests.** Two in `crates/shard/tests/shard/erasing.rs`.
