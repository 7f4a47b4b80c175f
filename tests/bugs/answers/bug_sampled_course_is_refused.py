"""A course over points that are sampled by `to_unixtime(time) % 1800 = 0` gets 400.

Kind: outage
Promise: what 0.8.0 answered rightly stays answered
Takes: plain use
Trigger: such a condition. The control has none.
Cause: Only a test of the time itself counted as picking instants.
"""

import rig
from rig import START, Case

LINES = [f"meter,id=a kwh={n * 10},kw=60 {START + n * 600}" for n in range(3 * 144 + 1)]
DAY = "SELECT increase(kwh) FROM meter WHERE time >= '2025-03-01T00:10:00Z' AND time < '2025-03-02'"
SAMPLES = ["to_unixtime(time) % 1800 = 0", "extract(epoch FROM time)::bigint % 3600 IN (0, 600)", "time::bigint % 1800000000000 <> 0"]
CASES = [Case(sample, f"{DAY} AND {sample}", DAY, [(1430,)]) for sample in SAMPLES]
CASES += [Case("half of each day", f"{DAY} AND to_unixtime(time) % 86400 < 43200", f"{DAY} AND date_part('hour', time) < 12", [(710,)], may_refuse=True)]
rig.judge(LINES, CASES)
