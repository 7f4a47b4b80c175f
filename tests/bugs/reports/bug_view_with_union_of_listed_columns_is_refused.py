"""After the upgrade from 0.8.0, a stored view gets 400 for a `UNION` whose columns are listed, and which no new field can shift.

Kind: other
Promise: a `UNION` of `*` is refused only "once its branches have different columns at one place" (docs/assets.md)
Takes: plain use
Trigger: the view has a sound `UNION` of `*`, and elsewhere a `UNION` of listed columns with different names. The control gives those one name.
Cause: once any set operation has such a `*`, `check_unions` (crates/sql/src/general/places.rs) tests every union of the plan.
Siblings: the other union may be in a view that this one reads. A `WITH` query of listed columns that has a table's name counts as growing.
"""

import os
from pathlib import Path

from cluster import product, up
from finding import CONTROL
from rig import START, report, save, send, sql

STACK = "SELECT * FROM north UNION ALL SELECT * FROM south"
AS_KW, AS_ID = (" AS kw", " AS id") if CONTROL else ("", "")
VIEWS = {
    "all_power": f"WITH wind AS ({STACK}) SELECT id, kw FROM wind UNION ALL SELECT panel{AS_ID}, output{AS_KW} FROM solar",
    "chosen": f"{STACK} WHERE id IN (SELECT id FROM south UNION SELECT panel{AS_ID} FROM solar)",
}

with up("--nodes", "1", "--store-nodes", "1", "--", "--memory", "1GiB", binary=Path(os.environ["WINDLASS_0_8_BINARY"])) as cluster:
    save(cluster, f"north,id=a kw=1 {START}", f"south,id=b kw=2 {START}", f"solar,panel=c output=3 {START}")
    for name, query in VIEWS.items():
        sql(cluster, f"CREATE VIEW {name} AS {query}")
    before = {name: send(cluster, f"SELECT * FROM {name} ORDER BY id") for name in VIEWS}
    assert all(status == 200 for status, _ in before.values()), before
    cluster.nodes[0].restart(product())
    after = {name: send(cluster, f"SELECT * FROM {name} ORDER BY id") for name in VIEWS}
report({name: "" if after[name] == before[name] else str(after[name]) for name in VIEWS})
