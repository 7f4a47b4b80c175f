"""With two ranges of time joined by OR outside a subquery, its `difference` counts all that a counter rose between the ranges.

Kind: wrong
Promise: Q19 (docs/reference/influxql.md: "Different ranges of time in both arms of an OR: each applies to its arm")
Takes: plain use
Shows: always
Trigger: a counter rises by 1 an hour for 10 days. Its hourly rises are added up for the second and the last day. The control asks for each day alone.
Expected: 24 for each day and 48 for both, as in release 0.5.0.
Got: 215. The first hour of the last day holds the whole week before it, and the first hour of the second day is missing.
Cause: `restrict` at crates/influxql/src/plan/mod.rs:147, which is newer than 0.5.0, filters the subquery's raw rows by the ranges. A transformation then
    takes the last row of one range for the row before the next, and finds nothing in the bucket that it reads before the first.
Siblings: `derivative`, `non_negative_difference`, `moving_average` and `elapsed`, also of raw rows.
"""

from finding import CONTROL
from rig import T0, compare

DAY = 86_400
TOTAL = "SELECT sum(d) FROM (SELECT difference(last(kwh)) AS d FROM t GROUP BY time(1h)) WHERE"
SECOND, LAST = (f"(time >= {T0 + day * DAY}s AND time < {T0 + (day + 1) * DAY}s)" for day in (1, 9))
compare(
    [f"t kwh={hour} {T0 + hour * 3600}" for hour in range(240)],
    {} if CONTROL else {f"{TOTAL} {SECOND} OR {LAST}": [[DAY, 48]]},
    kept={f"{TOTAL} {SECOND}": [[DAY, 24]], f"{TOTAL} {LAST}": [[9 * DAY, 24]]},
)
