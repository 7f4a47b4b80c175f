"""`system.usage` shows the next tenant of a name how much the last one wrote and queried, as its own usage.

Kind: wrong
Promise: Q17, T2, E2
Takes: plain use
Shows: always
Trigger: a tenant makes 30 writes and 20 queries, and its database is dropped for good. The next tenant writes one line under the same name, and
    reads `system.usage`. In the control the first tenant's database had another name.
Expected: 1 write of 7 bytes.
Got: 31 writes, 57,907 bytes and 21 queries.
Cause: crates/sql/src/tenants.rs:106 keeps the figures by name, and nothing clears them at a drop. crates/sql/src/system/cluster.rs:208 matches them by name.
Siblings: `undrop --as` leaves the figures with the old name. The console's Activity page has the same figures.
"""

from cluster import up
from finding import CONTROL, conclude
from rig import need, run, token

FIRST = "mill" if CONTROL else "plant"

with up("--nodes", "1") as cluster:
    last = token(cluster, "last", "--read", FIRST, "--write", FIRST)
    for n in range(30):
        need(last.write(FIRST, "\n".join(f"m,s=s{k} v=1 {n + 1}" for k in range(130))) == 204, "a write")
    for _ in range(20):
        need(last.values(FIRST), "a query")
    run(cluster, "database", "drop", FIRST, "--now")
    following = token(cluster, "next", "--read", "plant", "--write", "plant")
    need(following.write("plant", "m v=1 1") == 204, "the next tenant's write")
    status, rows = following.sql("plant", "SELECT writes, written_bytes, queries FROM system.usage")
    need(status == 200 and len(rows) == 1, f"system.usage gave {status} {rows}")
    conclude(rows[0]["writes"] > 1 or rows[0]["queries"] > 1, f"after one write and this query, the next tenant's usage is {rows[0]}")
