"""`DROP SERIES` over thousands of tables that a rollup names gets 504, and blames the store.

Kind: outage
Promise: P7, docs/reference/influxql.md (`DROP SERIES`)
Takes: plain use
Shows: always. Release 0.6.0 holds
Trigger: a rollup names 15,000 tables, and `DROP SERIES FROM /.*/` empties them. In the control the rollup names one.
Expected: success within a second or so.
Got: 504, "the store is not answering". With 5,000 tables it succeeds, and holds up other databases' new columns for 2 s.
Cause: crates/catalog/src/draft/hints.rs:43. The rollup's whole list is written again for each table, so the entry grows with its square.
"""

import time
from urllib.parse import urlencode

from cluster import up
from finding import CONTROL, conclude
from network import call, save

TABLES, AT_ONCE = [f"t{it}" for it in range(15_000)], 1000

with up("--nodes", "1", "--store-nodes", "1") as cluster:
    [node] = cluster.nodes
    for first in range(0, len(TABLES), AT_ONCE):
        save(cluster, node, "plant", "\n".join(f"{table} v=1i" for table in TABLES[first : first + AT_ONCE]))
    rollup = {"db": "plant", "name": "minutes", "every": "1m", "tables": TABLES[:1] if CONTROL else TABLES}
    assert call(cluster, node, "POST", "/api/v3/configure/rollup", rollup)[0] == 200
    began = time.monotonic()
    status, text = call(cluster, node, "POST", "/query?" + urlencode({"db": "plant", "q": "DROP SERIES FROM /.*/"}), seconds=30)
    seconds = time.monotonic() - began

conclude(status != 200 or "error" in text, f"after {seconds:.1f} s it got {status} {text.strip()}")
