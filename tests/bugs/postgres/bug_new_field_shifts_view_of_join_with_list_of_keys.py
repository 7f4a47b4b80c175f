"""A new field takes the first name of a view over `watched JOIN turbine USING (id)`, if `watched` has only the key.

Kind: wrong
Promise: a view that goes by the places of a time series' columns is tied to them when it is made (docs/use/assets.md)
Takes: a rare combination
Shows: every time, on 0.8.0 too.
Trigger: `*` shows no column of the first table, and the view relies on one place. The control's new field sorts last.
Cause: `Growth::side_by_side` (crates/sql/src/general/places.rs) counts one fixed column whenever the first table is steady
    (`begins_steady`), also if `left_out` says that `*` may leave out all of that table's columns.
Siblings: `RIGHT SEMI JOIN`.
"""

from finding import CONTROL
from rig import DB, column, connect, may_be_refused, plant, report

faults = []
with plant() as cluster, connect(cluster) as link:
    assert cluster.write(DB, "turbine,id=a amps=1 1000") == 204
    link.execute("CREATE TABLE watched (id TEXT PRIMARY KEY)")
    link.execute("INSERT INTO watched VALUES ('a')")
    link.execute("CREATE VIEW named (first) AS SELECT * FROM watched JOIN turbine USING (id)")
    before = column(link, "SELECT first FROM named")
    assert cluster.write(DB, f"turbine,id=a {'wind' if CONTROL else 'age'}=9 1000") == 204
    with may_be_refused():
        if (after := column(link, "SELECT first FROM named")) != before:
            faults.append(f"the view gave {before}, and gives {after}")
report(faults, "the view keeps its column")
