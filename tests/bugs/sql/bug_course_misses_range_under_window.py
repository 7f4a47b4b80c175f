"""A range that reaches the rows through a window, a LIMIT or a shifted time is not seen, so energy comes out short.

Kind: wrong
Promise: docs/use/historian.md
Takes: plain use
Shows: always
Trigger: the range is in a subquery that has a window, a LIMIT or a shifted time. The controls put it in the aggregate's own WHERE.
Expected: 60 for the hour, or a refusal.
Got: 50, the rise from the hour's first point to its last, as in 0.6.0.
Cause: `Opener::open` in crates/sql/src/courses stops at those steps, and then takes it that there is no range.
Siblings: An aggregate, DISTINCT ON and a full join, and buckets that come from a join to `generate_series`.
"""

import rig
from rig import START, Case

LINES = [f"m,id=a kwh={100 + n * 10} {START + n * 600}" for n in range(19)]
HOUR = "time >= '2025-03-01T01:00:00Z' AND time < '2025-03-01T02:00:00Z'"
PLAIN = f"SELECT increase(kwh) FROM m WHERE {HOUR}"
SUBQUERIES = {
    "a window": f"SELECT time, kwh - 0 * row_number() OVER (ORDER BY time) AS kwh FROM m WHERE {HOUR}",
    "a LIMIT": f"SELECT time, kwh FROM m WHERE {HOUR} LIMIT 1000",
    "a shifted time": f"SELECT time + interval '1 hour' AS time, kwh FROM m WHERE {HOUR}",
}

rig.judge(LINES, [Case(name, f"SELECT increase(kwh, time) FROM ({it})", PLAIN, [(60,)], may_refuse=True) for name, it in SUBQUERIES.items()])
