"""After an upgrade from 0.8.0, a view `SELECT *, kw * 2 FROM t ORDER BY 1` gets 400, though its table has never changed.

Kind: outage
Promise: a view that 0.8.0 stored is answered if "the order in which its table's columns were made shows that those places have not moved" (docs/assets.md)
Takes: plain use
Trigger: the view has `ORDER BY 1` and one more column after its `*`, or begins with an asset table's key. The control sorts by the name.
Cause: `Growth::mixed` in crates/sql/src/general/places.rs forgets `is_plain` and `fixed` for any second part, even one that cannot grow.
Siblings: `ORDER BY 1, 2` over `cpu,host=a usage=1,idle=2`, whose fields were not written in the order of their names.
"""

import os
from pathlib import Path

from cluster import up
from finding import CONTROL
from rig import report, save, send, sql

VIEWS = {"doubled": "SELECT *, kw * 2 AS twice FROM t", "joined": "SELECT * FROM sites JOIN t USING (id)"}
with up("--nodes", "1", "--store-nodes", "1", "--", "--memory", "1GiB", binary=Path(os.environ["WINDLASS_0_8_BINARY"])) as cluster:
    save(cluster, "t,id=a kw=5 1")
    sql(cluster, "CREATE TABLE sites (id TEXT PRIMARY KEY, site TEXT)")
    sql(cluster, "INSERT INTO sites VALUES ('a', 'north')")
    for name, query in VIEWS.items():
        sql(cluster, f"CREATE VIEW {name} AS {query} ORDER BY {'id' if CONTROL else 1}")
    cluster.nodes[0].restart(Path(os.environ["WINDLASS_BINARY"]))
    answers = {name: send(cluster, f"SELECT kw FROM {name}", form="csv") for name in VIEWS}
report({name: "" if got == (200, "kw\n5.0\n") else repr(got) for name, got in answers.items()})
