"""In a cluster of over 8 nodes, a write whose client has gone shows up after a later `DROP SERIES` of a table that was empty already.

Kind: wrong
Promise: E2, docs/start/guarantees.md (a write with no clear answer can apply late, "but not over a write or deletion that was sent after its 504, or after its
    node saw the client go")
Takes: ordinary fault
Shows: always
Trigger: a table with a retention of its own has been emptied. With 9 nodes, the packets from one node to the others are dropped for half a second. A
    client sends it a point for that table, and gives up. It then sends `DROP SERIES` through another node. The link heals. The control sends `DELETE`.
Expected: the table stays without rows.
Got: the point shows.
Cause: crates/influxql/src/request.rs, `erase`. Without `WHERE` the statement does not fence the streams, and `empty_table` leaves a table without
    columns alone. So the referred text is not contested, and its writer asks for the columns.
Siblings: none seen. A referred write does not create a table.
"""

import time
from urllib.parse import urlencode

from finding import CONTROL, conclude
from rig import Process, Rig, write_path

TABLES = "t1", "t2", "t3"


def erases(node: Process, statement: str) -> bool:
    status, text = node.call("POST", "/query?" + urlencode({"db": "plant", "q": statement}))
    return status == 200 and "error" not in text


shown = []
with Rig(9, stores=1) as rig:
    for table in TABLES:
        rig.nodes[0].save("plant", f"other v=0i\n{table} v=0i")
        assert rig.nodes[0].call("PUT", "/api/v3/configure/table", {"db": "plant", "table": table, "retention_period": "9d"})[0] == 200
        assert erases(rig.nodes[0], f"DROP SERIES FROM {table}")
    for table in TABLES:
        healthy = rig.coordinator()
        slow = rig.besides(healthy, *rig.writers(), *rig.owners("plant"))
        slow.save("plant", "other v=0i")
        rig.cut([(slow, node) for node in rig.nodes])
        with slow.begin("POST", write_path("plant"), f"{table} v=1i"):
            time.sleep(0.2)
        time.sleep(0.1)
        is_erased = erases(healthy, f"{'DELETE' if CONTROL else 'DROP SERIES'} FROM {table}")
        rig.heal()
        time.sleep(2)
        shown += [table] * (is_erased and bool(healthy.rows("plant", f"SELECT v FROM {table}")))
conclude(bool(shown), f"{len(shown)} of {len(TABLES)} tables showed a point that was given up before they were emptied")
