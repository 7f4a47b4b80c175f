"""An `lp` export of an InfluxQL statement with a subquery writes its tags as text fields, so the devices overwrite each other when it is loaded.

Kind: wrong
Promise: Q15
Takes: plain use
Shows: always
Trigger: `SELECT max(m) FROM (SELECT mean(v) AS m FROM t GROUP BY time(1m), id) GROUP BY time(1h), id` with `format=lp`. The control asks for the
    same figures without a subquery.
Expected: `t,id=a max=1.0 …` for each of three devices, and three rows after the load.
Got: `t id="a",max=1.0 …`. The load gets 204 and leaves one row.
Cause: `Prepared::tables` (crates/influxql/src/lib.rs) lists only the outer statement's own tables, so `Answer::kind_of` knows no tag of a
    subquery's. The labels by which Flight's clients tell tags from fields come from the same list.
Siblings: `lp_makes_field_a_tag`, which also comes of telling tags by name and not by the result's layout.
"""

import urllib.parse

from cluster import http
from finding import CONTROL, conclude
from rig import one_node, post, rows_of

SOURCE = "max(v) FROM t" if CONTROL else "max(m) FROM (SELECT mean(v) AS m FROM t GROUP BY time(1m), id)"
STATEMENT = f"SELECT {SOURCE} WHERE time >= 3600s AND time < 7200s GROUP BY time(1h), id"

with one_node() as cluster:
    assert post(cluster, "d", "t,id=a v=1 3600\nt,id=b v=2 3600\nt,id=c v=3 3600") == (204, [])
    query = urllib.parse.urlencode({"db": "d", "q": STATEMENT, "format": "lp"})
    status, lines = http(f"{cluster.nodes[0].url}/api/v3/query_influxql?{query}", cluster.token)
    print(lines.decode())
    assert status == 200 and cluster.write("copy", lines.decode()) == 204
    loaded = sorted((row["id"], row["max"]) for row in rows_of(cluster, "copy"))
conclude(loaded != [("a", 1), ("b", 2), ("c", 3)], f"the copy has {loaded}")
