"""A range or a bucket that reaches the rows through a join, a DISTINCT or a cast is not seen, so states and energy come out short.

Kind: wrong
Promise: docs/use/historian.md
Takes: plain use
Shows: always
Trigger: the range is in a subquery on the right of a LEFT JOIN, under DISTINCT, in ON, or on the other side's equal time; or the bucket is of
    that time. The controls put them on the table's own time in WHERE.
Expected: 300 s of Run from 01:05 to 01:25, and 60 for each hour.
Got: 0 s, and 50.
Cause: `Opener::open` and `classify` in crates/sql/src/courses stop at those steps, and then take it that there is no range, or that the
    bucket names a device. Nothing refuses the query.
"""

import rig
from rig import START, Case

# Every ten minutes from 00:00 to 03:00. The counter rises by 1 a minute, and the state changes every twenty minutes, last to Stop.
LINES = [f'm,id=a kwh={100 + n * 10},kw={n},units={n}i,state="{"Run" if n % 4 < 2 else "Stop"}" {START + n * 600}' for n in range(19)]
SHORT = "time >= '2025-03-01T01:05:00Z' AND time < '2025-03-01T01:25:00Z'"
RUN = f"SELECT id, duration_in(state, 'Run') FROM m WHERE {SHORT} GROUP BY id"
HOUR = "{0}.time >= '2025-03-01T01:00:00Z' AND {0}.time < '2025-03-01T02:00:00Z'".format
PAIRED = "FROM m x JOIN m y ON x.time = y.time"
USED = f"SELECT increase(x.kwh, x.time) {PAIRED} WHERE {HOUR('x')}"
HOURLY = f"SELECT sum(used) FROM (SELECT increase(x.kwh, x.time) AS used {PAIRED} GROUP BY date_bin(interval '1 hour', {{}}.time))".format
LISTED = f"SELECT a.id, duration_in(state, 'Run', m.time) FROM asset a LEFT JOIN (SELECT * FROM m WHERE {SHORT}) m ON a.id = m.id GROUP BY a.id"
DISTINCT = f"SELECT id, duration_in(state, 'Run') FROM (SELECT DISTINCT id, time, state FROM m WHERE {SHORT}) GROUP BY id"

rig.judge(
    [*LINES, "asset,id=a rated=2000 0"],
    [
        Case("LEFT JOIN", LISTED, RUN, [("a", 300)], may_refuse=True),
        Case("DISTINCT", DISTINCT, RUN, [("a", 300)], may_refuse=True),
        Case("ON", f"SELECT increase(kwh, m.time) FROM m JOIN asset a ON a.id = m.id AND {HOUR('m')}", USED, [(60,)]),
        Case("the other side's range", f"SELECT increase(x.kwh, x.time) {PAIRED} WHERE {HOUR('y')}", USED, [(60,)]),
        Case("the other side's buckets", HOURLY("y"), HOURLY("x"), [(180,)]),
    ],
)
