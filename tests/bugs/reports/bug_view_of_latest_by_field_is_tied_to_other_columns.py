"""A view `(device, signal)` of `latest('t')` by field has times as its `signal`, and one with `ORDER BY 1, 2` is refused. Both are right in 0.8.0.

Kind: wrong
Promise: "A query that names a column `field` … Its columns are the tags, `field`, `value`, `text`, and the `time`" (docs/use/historian.md); views (docs/use/assets.md)
Takes: plain use
Trigger: a view goes by the places under `SELECT * FROM latest('t')` and names `field`. The control lists the columns.
Cause: `tied` in crates/sql/src/general/ties.rs lists the columns of a bare `SELECT * FROM latest('t')`, which names no `field` and so has the table's.
Siblings: any such view is refused unless the table's first columns are just tags and `time`.
"""

from finding import CONTROL
from rig import one_node, report, save, send

COLUMNS = "id, field, value, text, time" if CONTROL else "*"
with one_node() as cluster:
    save(cluster, "mast,id=a wind=3,yaw=9 1", "meter,id=a kw=5,volts=230 1")
    send(cluster, f"CREATE VIEW named (device, signal) AS SELECT {COLUMNS} FROM latest('mast') WHERE field <> 'yaw'")
    made = send(cluster, f"CREATE VIEW sorted AS SELECT {COLUMNS} FROM latest('meter') WHERE field <> 'volts' ORDER BY 1, 2")
    named = send(cluster, "SELECT signal FROM named", form="csv")
report({"named": "" if named == (200, "signal\nwind\n") else repr(named), "sorted": "" if made[0] == 200 else repr(made)})
