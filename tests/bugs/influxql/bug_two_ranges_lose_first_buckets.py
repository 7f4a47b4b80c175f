"""With two ranges of time joined by OR outside a subquery of buckets, the rows of each range's first bucket are lost if it starts inside one.

Kind: wrong
Promise: Q19 (docs/reference/influxql.md: "Different ranges of time in both arms of an OR: each applies to its arm")
Takes: plain use
Shows: always
Trigger: a meter gives 1 kWh every ten minutes. Hourly sums are added up for two shifts of 90 minutes that start at half past. The control puts the
    ranges inside the subquery.
Expected: 3 and 6 kWh for each shift, as when it is asked for alone.
Got: only the 6. Release 0.5.0 is wrong too.
Cause: `restrict` in crates/influxql/src/plan/mod.rs gives the subquery the ranges, but they are tested again on its results, and a bucket is dated
    before the range that it is cut by.
"""

from finding import CONTROL
from rig import T0, compare

FIRST, SECOND = (f"(time >= {T0 + start}s AND time < {T0 + start + 5400}s)" for start in (1800, 19_800))
QUERY = "SELECT sum(x) FROM (SELECT sum(kwh) AS x FROM t {} GROUP BY time(1h), id fill(none)) {} GROUP BY time(1h) fill(none)"
BOTH = f"WHERE {FIRST} OR {SECOND}"
compare(
    [f"t,id=a kwh=1 {T0 + row * 600}" for row in range(48)],
    {QUERY.format(*((BOTH, f"WHERE time >= {T0}s AND time < {T0 + 28_800}s") if CONTROL else ("", BOTH))): [[0, 3], [3600, 6], [18_000, 3], [21_600, 6]]},
    kept={QUERY.format("", f"WHERE {FIRST}"): [[0, 3], [3600, 6]]},
)
