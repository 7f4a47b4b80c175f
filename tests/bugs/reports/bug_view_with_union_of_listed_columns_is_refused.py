"""After the upgrade from 0.8.0, a stored view gets 400 for a `UNION` whose columns are listed, and which no new field can shift.

Kind: other
Promise: a `UNION` of `*` is refused only "once its branches have different columns at one place" (docs/use/assets.md)
Takes: plain use
Trigger: the view has a sound `UNION` of `*`, and elsewhere a `UNION` of listed columns with different names. The control gives those one name.
Cause: once any set operation has such a `*`, `check_unions` (crates/sql/src/general/places.rs) tests every union of the plan.
Siblings: the other union may be in a view that this one reads. A `WITH` query of listed columns that has a table's name counts as growing.
"""

from finding import CONTROL
from rig import report
from stored import starts, stored

DB = "unions_control" if CONTROL else "unions"

with stored("0.8.0-untied-views") as (cluster, before):
    assert starts(cluster.nodes[0])
    after = {name: cluster.query(DB, f"SELECT * FROM {name} ORDER BY id") for name in before[DB]}
report({name: "" if after[name] == (200, rows) else str(after[name]) for name, rows in before[DB].items()})
