"""After an upgrade from 0.8.0, a view `SELECT *, kw * 2 FROM t ORDER BY 1` gets 400, though its table has never changed.

Kind: outage
Promise: a view that 0.8.0 stored is answered if "the order in which its table's columns were made shows that those places have not moved" (docs/use/assets.md)
Takes: plain use
Trigger: the view has `ORDER BY 1` and one more column after its `*`, or begins with an asset table's key. The control sorts by the name.
Cause: `Growth::mixed` in crates/sql/src/general/places.rs forgets `is_plain` and `fixed` for any second part, even one that cannot grow.
Siblings: `ORDER BY 1, 2` over `cpu,host=a usage=1,idle=2`, whose fields were not written in the order of their names.
"""

from finding import CONTROL
from rig import report, send
from stored import starts, stored

DB = "sorted_control" if CONTROL else "sorted"

with stored("0.8.0-untied-views") as (cluster, _):
    assert starts(cluster.nodes[0])
    answers = {name: send(cluster, f"SELECT kw FROM {name}", DB, "csv") for name in ("doubled", "joined")}
report({name: "" if got == (200, "kw\n5.0\n") else repr(got) for name, got in answers.items()})
