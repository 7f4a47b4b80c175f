"""Energy by operating mode counts stretches twice, if the mode comes from an `ASOF JOIN`, a window or an aggregate.

Kind: wrong
Promise: docs/use/historian.md: "Any other key names a device, so a field can be one only without a range, buckets or steps."
Takes: plain use
Shows: always
Trigger: a key that changes with the time and is no plain column of the table. The control sums the steps between points.
Expected: 60 kWh in each mode, of the 120 by which the counter rose; or 400.
Got: 120 and 50.
Cause: crates/sql/src/courses/grid.rs:130 takes any key for a device's that `classify` cannot follow down beside the time.
"""

import rig
from rig import START, Case

# Every ten minutes from 00:00 to 02:00. The counter rises by 1 a minute. The mode is y for the second hour only.
LINES = [f'm,id=a kwh={100 + n * 10},state="{"y" if 6 <= n < 12 else "x"}" {START + n * 600}' for n in range(13)]
LINES += [f'event,id=a,code={mode} mode="{mode}" {START + n * 3600}' for n, mode in enumerate("xyx")]
RANGE = "WHERE m.time >= '2025-03-01T00:00:00Z' AND m.time <= '2025-03-01T02:00:00Z' GROUP BY 1"
JOINED = "m ASOF JOIN event e MATCH_CONDITION (m.time >= e.time) ON m.id = e.id"
STEPS = "SELECT state, sum(rise) FROM (SELECT state, lead(kwh) OVER (ORDER BY time) - kwh AS rise FROM m) GROUP BY 1"
SOURCES = {
    "a joined field": ("mode", JOINED),
    "a joined tag": ("code", JOINED),
    "a window": ("held", "(SELECT *, last_value(state) IGNORE NULLS OVER (PARTITION BY id ORDER BY time) AS held FROM m) m"),
    "an aggregate": ("state", "(SELECT time, max(state) AS state, sum(kwh) AS kwh FROM m GROUP BY time) m"),
}
CASES = [
    Case(name, f"SELECT {key}, increase(kwh, m.time) FROM {rows} {RANGE}", STEPS, [("x", 60), ("y", 60)], may_refuse=True)
    for name, (key, rows) in SOURCES.items()
]

rig.judge(LINES, [*CASES, rig.kept("the device's own tag", f"SELECT m.id, increase(kwh, m.time) FROM {JOINED} {RANGE}", [("a", 120)])])
