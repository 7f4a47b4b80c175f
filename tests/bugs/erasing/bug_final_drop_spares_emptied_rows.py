"""`table drop --now` after `DROP SERIES` says that it is final, but the table's rows stay stored and can be brought back.

Kind: wrong
Promise: E5, E13, docs/use/managing-data.md ("`drop --now` also destroys what was dropped under that name earlier")
Takes: plain use
Shows: always. Release 0.6.0 holds
Trigger: a table with a retention of its own is emptied with `DROP SERIES`, and then dropped with `now=true` to be rid of its rows. In the
    control it has no retention of its own.
Expected: the rows are destroyed, and an undrop gets 404.
Got: only the successor without columns is destroyed. The undrop gets 200 and shows the rows.
Cause: crates/server/src/routes/configure/tables.rs:151. The successor counts as a table that has the name, so nothing is purged.
Siblings: creating the table with its columns after `DROP SERIES` gets 409. An undrop after `DROP SERIES` and `DROP MEASUREMENT` gives the
    successor, with no rows. Release 0.6.0 gave 200 and the rows.
"""

from urllib.parse import urlencode

from cluster import up
from finding import CONTROL, conclude
from network import call, read, save

TABLE = {"db": "plant", "table": "t"}

with up("--nodes", "1", "--store-nodes", "1") as cluster:
    [node] = cluster.nodes
    save(cluster, node, "plant", "t v=1i")
    assert CONTROL or call(cluster, node, "PUT", "/api/v3/configure/table", TABLE | {"retention_period": "9d"})[0] == 200
    assert "error" not in call(cluster, node, "POST", "/query?" + urlencode({"db": "plant", "q": "DROP SERIES FROM t"}))[1]
    drop = call(cluster, node, "DELETE", "/api/v3/configure/table?" + urlencode(TABLE | {"now": "true"}))
    assert drop[0] == 200, drop
    undrop, rows = call(cluster, node, "POST", "/api/v3/configure/undrop", TABLE)[0], read(cluster, node, "plant", "SELECT v FROM t")

conclude(undrop != 404, f"the drop answered {drop[1]}; an undrop then got {undrop}, and the rows are {rows}")
