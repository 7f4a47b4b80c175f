"""A course counts the hours that `time = least(time, X)` leaves out.

Kind: wrong
Promise: a query gives the right answer or fails (docs/start/guarantees.md)
Takes: a rare combination
Trigger: two ranges in that spelling. The control has plain comparisons.
Cause: Any equality with the time on one side passed for a test of single instants.
"""

import rig
from rig import START, Case

LINES = [f"meter,id=a kwh={n * 10},kw=60 {START + n * 600}" for n in range(3 * 144 + 1)]
DAY = "SELECT increase(kwh) FROM meter WHERE time >= '2025-03-01' AND time < '2025-03-02' AND ({})".format
EARLY, LATE = "timestamp '2025-03-01T02:00:00'", "timestamp '2025-03-01T22:00:00'"
SPELT = DAY(f"time = least(time, {EARLY}) OR time IN (greatest(time, {LATE}))")
rig.judge(LINES, [Case("night", SPELT, DAY(f"time < {EARLY} OR time >= {LATE}"), [(240,)], may_refuse=True)])
