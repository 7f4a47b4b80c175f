"""A minus before an interval negates only its first part: `-interval '1 hour 30 minutes'` is 30 minutes back, and `-$1` does not change the sign.

Kind: wrong
Promise: a query gives the right answer or fails (docs/start/guarantees.md). A bound duration means what such a literal does (docs/use/sql.md).
Takes: plain use
Shows: every time, in 0.8.0 too
Trigger: a minus right before an interval of several parts, or before a bound one. The control has brackets after the minus.
Cause: DataFusion's planner puts the minus in front of the interval's text, where it reaches the first number only. A bound interval
is written as `0 months 0 days N microseconds` (crates/postgres/src/params/decode.rs), so its zero is negated.
Siblings: the same over HTTP and Flight. An UPDATE or DELETE with it moves or takes other rows.
"""

from datetime import datetime, timedelta

from finding import CONTROL
from rig import column, connect, may_be_refused, plant, report

NOON = datetime.fromisoformat("2025-03-01 12:00")
CASES = [
    ("interval '1 hour 30 minutes'", None, timedelta(minutes=90)),
    ("interval '1 day 6 hours'", None, timedelta(hours=30)),
    ("%s", [timedelta(hours=1)], timedelta(hours=1)),
]

faults = []
with plant() as cluster, connect(cluster) as link:
    link.execute("CREATE TABLE visit (id TEXT PRIMARY KEY, due TIMESTAMP)")
    for span, values, length in CASES:
        link.execute("INSERT OR REPLACE INTO visit VALUES ('a', %s)", [NOON])
        with may_be_refused():
            link.execute(f"UPDATE visit SET due = due + -{f'({span})' if CONTROL else span}", values)
            if (got := column(link, "SELECT due FROM visit")[0]) != NOON - length:
                faults.append(f"noon plus -{span} is {got}, not {NOON - length}")
report(faults, "each interval is negated whole")
