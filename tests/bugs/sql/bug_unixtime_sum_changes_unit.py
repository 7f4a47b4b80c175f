"""`from_unixtime(…)` plus a computed interval, cast to BIGINT, gives nanoseconds where it gave seconds.

Kind: wrong
Promise: Q1
Takes: plain use
Shows: always
Trigger: adds `n * interval '1 second'`, which has no fraction. The control adds `interval '60 seconds'`, which is as long.
Expected: 1740787260 for both, as in release 0.5.0.
Got: 1740787260000000000.
Cause: crates/sql/src/mend/times.rs:48, which is newer than 0.5.0, casts the time to nanoseconds beside any interval that is no literal.
Siblings: `to_timestamp_millis`. The other way round, `date_bin('1 hour', from_unixtime(…))::bigint` was nanoseconds and is seconds, by
    `quoted_width` in mend/intervals.rs.
"""

from rig import START, Case, judge

SUM = "SELECT CAST(from_unixtime(began) + {} AS BIGINT) FROM t"
judge(
    [f"t began={START}i,n=60i {START}"],
    [Case("end of a run", SUM.format("n * interval '1 second'"), SUM.format("interval '60 seconds'"), [(START + 60,)])],
)
