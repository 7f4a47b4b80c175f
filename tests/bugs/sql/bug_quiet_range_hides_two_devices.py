"""A group of two devices gets one device's figure in a range without points, where any range with points gets the error that says so.

Kind: wrong
Promise: docs/use/historian.md
Takes: plain use
Shows: always
Trigger: two meters that report at the same times are not grouped by `id`, and the range lies between two reports. The control sums the devices.
Expected: the 400 for two values at one time, or the total of 3. 0.6.0 gave NULL.
Got: 2, the rise of the meter with the greater value.
Cause: `Piece::end_of` in crates/sql/src/courses/piece.rs, and the scans for the points beside a range, break a tie by value.
"""

import rig
from rig import START, Case

# Every ten minutes from 00:00 to 03:00. The counter rises by 1 a minute, and the state changes every twenty minutes, last to Stop.
LINES = [f'm,id=a kwh={100 + n * 10},kw={n},units={n}i,state="{"Run" if n % 4 < 2 else "Stop"}" {START + n * 600}' for n in range(19)]
QUIET = "FROM m WHERE time >= '2025-03-01T00:35:00Z' AND time < '2025-03-01T00:36:00Z'"
TOTAL = f"SELECT sum(used) FROM (SELECT increase(kwh) AS used {QUIET} GROUP BY id)"

rig.judge(
    LINES + [f"m,id=b kwh={5000 + n * 20} {START + n * 600}" for n in range(19)],
    [Case("no GROUP BY", f"SELECT increase(kwh) {QUIET}", TOTAL, [(3,)], may_refuse=True)],
)
