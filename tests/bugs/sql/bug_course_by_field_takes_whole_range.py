"""Grouped by a field, each group gets the energy of the whole range, also a value that never occurs in it.

Kind: wrong
Promise: docs/use/historian.md
Takes: plain use
Shows: always
Trigger: `increase` by `state`, in a range whose points all have one state. The control groups by the device.
Expected: one row, for Stop, as in 0.6.0; or a refusal, as for steps.
Got: Run has 10 too, so the groups add up to twice what the meter counted.
Cause: crates/sql/src/courses/rewrite.rs takes a field for a device, and joins each value's points before and after the range.
"""

import rig
from rig import START, Case

# Every ten minutes from 00:00 to 03:00. The counter rises by 1 a minute, and the state changes every twenty minutes, last to Stop.
LINES = [f'm,id=a kwh={100 + n * 10},kw={n},units={n}i,state="{"Run" if n % 4 < 2 else "Stop"}" {START + n * 600}' for n in range(19)]
RANGE = "WHERE time >= '2025-03-01T01:00:00Z' AND time <= '2025-03-01T01:10:00Z'"
BY_STATE = f"SELECT state, increase(kwh) FROM m {RANGE} GROUP BY id, state"

rig.judge(LINES, [Case("by state", BY_STATE, f"SELECT max(state), increase(kwh) FROM m {RANGE} GROUP BY id", [("Stop", 10)], may_refuse=True)])
