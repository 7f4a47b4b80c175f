"""Gap filling by `to_local_time` leaves gaps if a bound lies in the hour that the clocks show twice, where release 0.5.0 filled them.

Kind: wrong
Promise: Q12
Takes: plain use
Shows: always
Trigger: the range begins at the first 02:30 in Oslo and ends at the second 02:15. The control has no bounds, and the same two rows.
Expected: the buckets 02:00, 02:10, 02:20 and 02:30, between the two readings.
Got: only 02:00 and 02:30.
Cause: `keeps_order` at crates/sql/src/mend/zones.rs:34, which is newer than 0.5.0, says that `to_local_time` rises with its argument. So
    gapfill/bounds.rs takes the local times of the two bounds for the range, which is then empty or too short.
Siblings: any range that begins or ends in that hour.
"""

from rig import Case, judge

CLOCKS_GO_BACK = 1_761_440_400  # 2025-10-26T01:00:00Z
BUCKETS = """SELECT count(*) FROM (SELECT date_bin_gapfill(interval '10 minutes', to_local_time(tz(time, 'Europe/Oslo'))) AS local, avg(kw)
    FROM t {} GROUP BY local) WHERE local BETWEEN '2025-10-26T02:00:00' AND '2025-10-26T02:30:00'"""
judge(
    [f"t kw=1 {CLOCKS_GO_BACK + seconds}" for seconds in (-1800, 0)],
    [Case("across the change", BUCKETS.format("WHERE time >= '2025-10-26T00:30:00Z' AND time < '2025-10-26T01:15:00Z'"), BUCKETS.format(""), [(4,)])],
)
