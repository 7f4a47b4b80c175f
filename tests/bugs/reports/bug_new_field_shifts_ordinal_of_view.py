"""A view that sorts `*` by a column's number picks other rows once a device sends a new field.

Kind: wrong
Promise: a view "cannot go by the places of the columns under a time series' `*`, which a new field would shift" (docs/use/assets.md)
Takes: plain use
Trigger: `SELECT * FROM t ORDER BY 2 DESC LIMIT 1`, and then a field whose name sorts before the second column. The control sorts by name.
    0.8.0 has this too.
Cause: `check` (crates/sql/src/general/places.rs) looks at lists of names and at unions, and not at numbers in `ORDER BY`.
Siblings: `EXCEPT` of two `*` compares unlike columns once each table has a new field, where `UNION` is refused.
"""

from finding import CONTROL
from rig import START, one_node, report, save, send

with one_node() as cluster:
    save(cluster, f"t,id=a kw=5 {START}", f"t,id=b kw=1 {START}")
    status, _ = send(cluster, f"CREATE VIEW strongest AS SELECT * FROM t ORDER BY {'kw' if CONTROL else 2} DESC LIMIT 1")
    assert status == 200 or not CONTROL
    save(cluster, f"t,id=a amps=3 {START}")
    status, body = send(cluster, "SELECT id FROM strongest", form="csv")
report({"strongest": "" if body == "id\na\n" or (status != 200 and not CONTROL) else repr(body)})
