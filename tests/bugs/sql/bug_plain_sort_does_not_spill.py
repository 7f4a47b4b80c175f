"""`SELECT * FROM t ORDER BY time` of a large table gets 400 for memory, though sorts are to spill and the same sort with `v + 0` does.

Kind: other
Promise: L11
Takes: plain use
Shows: always
Trigger: 1.5 million rows are sorted, or grouped by device and second, by a query of bare columns, with 48 MiB for a query (with the default
    192 MiB, 5 million rows of this table do it). The control adds `+ 0` to the field in the sort, and groups by `upper(id)`.
Expected: every row. "Results of any size stream", and "sorts and groups go on in files".
Got: 400, "the query needs more than its 48 MiB of memory". Near the limit, one format is refused and another is not.
Cause: such a query takes the direct route, whose sort (crates/sql/src/direct/mod.rs, `sort`) holds and concatenates all rows, and whose merge of
    groups (crates/sql/src/fetch/mod.rs, `merge`) holds all groups. Neither spills, and crates/sql/src/route.rs never falls back to the general route.
Siblings: none seen.
"""

import urllib.parse

from cluster import http
from finding import CONTROL, conclude
from rig import START, one_node, write

ROWS, DEVICES, BODY = 1_500_000, 100, 50_000
VALUE, DEVICE = ("v + 0", "upper(id)") if CONTROL else ("v", "id")
QUERIES = [
    f"SELECT time, id, site, {VALUE} AS v FROM t ORDER BY time",
    f"SELECT {DEVICE} AS device, date_bin(interval '1 second', time) AS second, avg(v) AS v FROM t GROUP BY 1, 2",
]

wrong = []
with one_node("--", "--memory", "512MiB", "--threads", "2") as cluster:
    for first in range(0, ROWS, BODY):
        write(cluster, [f"t,id=turbine-{n % DEVICES:05},site=north-sea v={n} {START + n // DEVICES}" for n in range(first, first + BODY)])
    for sql in QUERIES:
        query = urllib.parse.urlencode({"db": "d", "q": sql, "format": "csv"})
        status, body = http(f"{cluster.nodes[0].url}/api/v3/query_sql?{query}", cluster.token, seconds=150)
        assert status in (200, 400), (status, body[:200])
        rows = body.count(b"\n") - 1
        print(sql, "->", status, rows if status == 200 else body.decode())
        wrong += [] if status == 200 and rows == ROWS else [sql]
conclude(bool(wrong), f"{len(wrong)} of {len(QUERIES)} queries do not give their {ROWS} rows")
