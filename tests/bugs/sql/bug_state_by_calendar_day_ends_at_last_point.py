"""A state or a step does not hold to the end of a period that is picked by the calendar or by ranges joined with OR.

Kind: wrong
Promise: docs/use/historian.md
Takes: plain use
Shows: always
Trigger: `duration_in` with `time::date = …`, `date_trunc('day', time) = …` or two ranges, after a device's last point. The controls compare `time`.
Expected: 80,400 s of Stop on the day of the last point, and 86,400 s on a later day.
Got: 4,800 s, and no row for the later day.
Cause: crates/sql/src/courses/range.rs keeps such a condition as a period and takes no ends from it, so bridge.rs ends the step at the last point.
"""

import rig
from rig import START, Case

# Every ten minutes from 00:00 to 03:00. The counter rises by 1 a minute, and the state changes every twenty minutes, last to Stop.
LINES = [f'm,id=a kwh={100 + n * 10},kw={n},units={n}i,state="{"Run" if n % 4 < 2 else "Stop"}" {START + n * 600}' for n in range(19)]
STOPPED = "SELECT id, duration_in(state, 'Stop') FROM m WHERE {} GROUP BY id".format
FIRST, SECOND, THIRD = (f"time >= '2025-03-0{day}' AND time < '2025-03-0{day + 1}'" for day in (1, 2, 3))

rig.judge(
    LINES,
    [
        Case("a date", STOPPED("time::date = '2025-03-01'"), STOPPED(FIRST), [("a", 80_400)], may_refuse=True),
        Case("a quiet day", STOPPED("date_trunc('day', time) = '2025-03-02'"), STOPPED(SECOND), [("a", 86_400)], may_refuse=True),
        Case("two ranges", STOPPED(f"({FIRST}) OR ({THIRD})"), STOPPED("time >= '2025-03-01' AND time < '2025-03-03'"), [("a", 166_800)]),
    ],
)
