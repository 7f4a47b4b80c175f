"""`increase` and `integral` count the times between ranges that are joined by OR, if an end is written with BETWEEN or `<=`.

Kind: wrong
Promise: docs/use/historian.md
Takes: plain use
Shows: always
Trigger: the hour from 01:00 is left out by BETWEEN, NOT BETWEEN, `<=` or the time of day. The control writes `<` and `>=`.
Expected: 120, as the changelog promises for ranges joined by OR and for conditions on the calendar.
Got: 180: the hour that was left out is counted.
Cause: `Search::cuts` in crates/sql/src/courses/grid.rs knows neither BETWEEN nor a cast to a time of day, and `<=` beside `>=` gives a grid
    of one nanosecond, which `Opener::take` finds too fine. Each then only picks points.
"""

import rig
from rig import START, Case

# Every ten minutes from 00:00 to 03:00. The counter rises by 1 a minute, and the state changes every twenty minutes, last to Stop.
LINES = [f'm,id=a kwh={100 + n * 10},kw={n},units={n}i,state="{"Run" if n % 4 < 2 else "Stop"}" {START + n * 600}' for n in range(19)]
USED = "SELECT id, round(increase(kwh), 3) FROM m WHERE {} GROUP BY id".format
T0, T1, T2, T3 = (f"'2025-03-01T0{hour}:00:00Z'" for hour in range(4))
FORMS = {
    "BETWEEN": f"time BETWEEN {T0} AND {T1} OR time BETWEEN {T2} AND {T3}",
    "NOT BETWEEN": f"time NOT BETWEEN {T1} AND {T2}",
    "a closed end": f"time <= {T1} OR time >= {T2}",
    "the time of day": "time::time < '01:00:00' OR time::time >= '02:00:00'",
}

rig.judge(LINES, [Case(name, USED(form), USED(f"time < {T1} OR time >= {T2}"), [("a", 120)]) for name, form in FORMS.items()])
