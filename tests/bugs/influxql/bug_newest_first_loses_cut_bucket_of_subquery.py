"""With `ORDER BY time DESC`, buckets over a subquery of wider buckets lack the first of those, if the range begins inside it.

Kind: wrong
Promise: Q19: "Windlass answers InfluxQL as InfluxDB 1.6 does, apart from the differences below" (docs/reference/influxql.md), which lack this one
Takes: a rare combination
Shows: always
Trigger: Daily peaks are added up in buckets of 6 hours, from 06:00 of the first day, newest first. The control asks for the oldest first.
Expected: the peaks of both days, 23 and 47, which InfluxDB 1.6.7 gives in either order.
Got: only 47.
Cause: `Filler::fill` in crates/influxql/src/run/transform.rs stops at the last bucket of the range, and drops the points that are left. In descending
    order those are the ones that the subquery dated before the range. In ascending order they are passed on.
Siblings: A `moving_average` of such buckets lacks its oldest row too.
"""

from finding import CONTROL, conclude
from rig import T0, started

DURING = f"time >= {T0 + 6 * 3600}s AND time < {T0 + 48 * 3600}s"
PEAKS = "SELECT max(kw) AS peak FROM t GROUP BY time(1d)"
with started() as rig:
    rig.write([f"t kw={hour} {T0 + hour * 3600}" for hour in range(72)])
    rows = rig.rows(f"SELECT sum(peak) FROM ({PEAKS}) WHERE {DURING} GROUP BY time(6h) ORDER BY time {'ASC' if CONTROL else 'DESC'}")
assert not isinstance(rows, str), rows
peaks = sorted(peak for _, peak in rows if peak is not None)
conclude(peaks != [23, 47], f"expected the peaks [23, 47], got {peaks}")
