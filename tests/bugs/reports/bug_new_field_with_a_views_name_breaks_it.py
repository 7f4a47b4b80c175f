"""A view `(device, power) AS SELECT * FROM t` gets 400 for every query once a line brings a field called `power`.

Kind: outage
Promise: in a view with a list of names, "New columns follow those, unless they would shift others" (docs/use/assets.md)
Takes: plain use
Trigger: a new field has a name from the view's list. The control's has another.
Cause: `* EXCLUDE` in crates/sql/src/general/ties.rs leaves out only the table's own names, so the view has two columns of one name.
Siblings: none known.
"""

from finding import CONTROL
from rig import one_node, report, save, send, sql

with one_node() as cluster:
    save(cluster, "t,id=a kw=5 1")
    sql(cluster, "CREATE VIEW v (device, power) AS SELECT * FROM t")
    save(cluster, f"t,id=a {'pitch' if CONTROL else 'power'}=7 1")
    got = send(cluster, "SELECT device FROM v", form="csv")
report({"view": "" if got == (200, "device\na\n") else repr(got)})
