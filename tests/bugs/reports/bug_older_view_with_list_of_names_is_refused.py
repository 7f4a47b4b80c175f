"""After an upgrade from 0.8.0, a view that names the columns of a `*` gets 400, though they cannot have moved.

Kind: outage
Promise: an upgrade keeps what worked (docs/upgrades.md)
Takes: plain use
Trigger: 0.8.0 stores `CREATE VIEW v (device, power, at) AS SELECT * FROM t`, and the table then gets only a field that sorts last. The control lists the columns.
Cause: crates/sql/src/general/places.rs refused every such view, whatever its table's history.
"""

from finding import CONTROL
from rig import report, send
from stored import starts, stored

DB = "named_control" if CONTROL else "named"

with stored("0.8.0-untied-views") as (cluster, _):
    assert starts(cluster.nodes[0])
    kept, shifted = (send(cluster, f"SELECT power FROM of_{table}", DB, "csv") for table in "tu")
RIGHT = (200, "power\n5.0\n")
report({"kept places": "" if kept == RIGHT else repr(kept), "shifted places": "" if shifted == RIGHT or shifted[0] == 400 else repr(shifted)})
