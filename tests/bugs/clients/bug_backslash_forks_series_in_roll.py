"""In a roll from 0.6.0, a point with a backslash in a tag goes to one series or another by which node takes it, and a resend counts twice.

Kind: wrong
Promise: B7, W4, P6
Takes: plain use
Shows: always
Trigger: sends `/write` one line for the path `D:\\logs` as InfluxDB 1's Python client spells it, to an old node and again to a new one.
    The control's path has a slash.
Expected: one point, as on two nodes of 0.6.0.
Got: two, in two series.
Cause: crates/server/src/routes/write.rs:135 reads InfluxDB 1's escapes at once, whatever the committed level, while old nodes halve two backslashes.
Siblings: `\\=` and `\\"` in the name of a table or a field fork that table or column in the same way.
"""

from cluster import http, previous, product, up
from finding import CONTROL, conclude

LINE = b"disk,path=D:%slogs free=1 5" % (b"/" if CONTROL else b"\\\\")
with up("--nodes", "2", "--store-nodes", "1", binary=previous()) as cluster:
    cluster.nodes[1].restart(product())
    for node in cluster.nodes:
        status, said = http(f"{node.url}/write?db=d", cluster.token, LINE)
        assert status == 204, (status, said)
    status, rows = cluster.query("d", "SELECT path, free FROM disk")
    assert status == 200, rows
conclude(len(rows) != 1, f"{len(rows)} points: {rows}")
