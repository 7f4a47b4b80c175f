"""After an upgrade from 0.8.0, a view that names the columns of a `*` gets 400, though they cannot have moved.

Kind: outage
Promise: an upgrade keeps what worked (docs/upgrades.md)
Takes: plain use
Trigger: 0.8.0 stores `CREATE VIEW v (device, power, at) AS SELECT * FROM t`, and the table then gets only a field that sorts last. The control lists the columns.
Cause: crates/sql/src/general/places.rs refused every such view, whatever its table's history.
"""

import os
from pathlib import Path

from cluster import up
from finding import CONTROL
from rig import report, save, send, sql

with up("--nodes", "1", "--store-nodes", "1", "--", "--memory", "1GiB", binary=Path(os.environ["WINDLASS_0_8_BINARY"])) as cluster:
    save(cluster, "t,id=a kw=5 1", "u,id=a kw=5 1")
    for table in "tu":
        sql(cluster, f"CREATE VIEW of_{table} (device, power, at) AS SELECT {'id, kw, time' if CONTROL else '*'} FROM {table}")
    save(cluster, "t,id=a volts=230 1", "u,id=a il1=12 1")
    cluster.nodes[0].restart(Path(os.environ["WINDLASS_BINARY"]))
    kept, shifted = (send(cluster, f"SELECT power FROM of_{table}", form="csv") for table in "tu")
RIGHT = (200, "power\n5.0\n")
report({"kept places": "" if kept == RIGHT else repr(kept), "shifted places": "" if shifted == RIGHT or shifted[0] == 400 else repr(shifted)})
