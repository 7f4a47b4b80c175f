"""`integral(kw * price)` gets 400 over a tariff that has every quarter of an hour, if those are reckoned from `extract(epoch …)`.

Kind: outage
Promise: what 0.8.0 answered rightly stays answered
Takes: plain use
Trigger: the period is such a quotient. The control reckons it from `to_unixtime`.
Cause: `Search` (crates/sql/src/courses/grid.rs) knew the edges of only that one.
"""

import rig
from rig import HOUR, START, Case

LINES = [f"t,id=a kw=10 {START + hour * HOUR}" for hour in (0, 1, 3, 4)]
FIRST = START // 900
TABLES = [
    f"CREATE VIEW quarters AS SELECT value AS period, 1.0 AS price FROM generate_series({FIRST - 8}, {FIRST + 96})",
    f"CREATE VIEW gapped AS SELECT * FROM quarters WHERE period <> {FIRST + 9}",
]
QUERY = "SELECT integral(kw * price, interval '1 hour') FROM (SELECT *, {} AS period FROM t) x JOIN {} USING (period) GROUP BY id".format
PERIODS = [
    "floor(extract(epoch FROM time) / 900)",
    "floor(extract(epoch FROM time) / 900)::bigint",
    "floor(extract(epoch FROM tz(time, 'Europe/Oslo')) / 60 / 15)",
    "extract(epoch FROM time)::bigint / 900",
    "floor((extract(epoch FROM time) + 300) / 900)",
    "floor(to_unixtime(time) / 900.0)",
    "(to_unixtime(time) - to_unixtime(time) % 900) / 900",
]
CONTROL = QUERY("to_unixtime(time) / 900", "quarters")
CASES = [Case(period, QUERY(period, "quarters"), CONTROL, [(40,)]) for period in PERIODS]
# The line must not bridge the quarter that has no price.
CASES += [Case(f"{period}, with a gap", QUERY(period, "gapped"), "SELECT 37.5", [(37.5,)], may_refuse=True) for period in PERIODS]
rig.judge(LINES, CASES, TABLES)
