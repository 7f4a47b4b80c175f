"""A view with a list of names over a join gets 400 for every query once one table gains a field whose name the other has.

Kind: outage
Promise: where a view goes by places, "the stored text lists the columns that the table has at first" (docs/use/assets.md)
Takes: plain use
Shows: 3 runs of 3. 0.8.0 has it too. It had been fixed, until such lists were left open in joins
Trigger: a device begins to send `rated`, which is a column of the joined register. In the control the new field has another name.
Cause: `tied` (crates/sql/src/general/ties.rs) leaves the first table's list open, so the view gets two columns of one name.
Siblings: `SELECT *, kw * 2 AS amps` and a new field `amps`, which every build refuses.
"""

from finding import CONTROL
from rig import one_node, report, save, send, sql

with one_node() as cluster:
    save(cluster, "t,id=a kw=5 1")
    sql(cluster, "CREATE TABLE register (name TEXT PRIMARY KEY, rated DOUBLE)")
    sql(cluster, "INSERT INTO register VALUES ('a', 9)")
    sql(cluster, "CREATE VIEW v (device, power) AS SELECT * FROM t JOIN register ON id = name")
    save(cluster, f"t,id=a {'wind' if CONTROL else 'rated'}=1 1")
    got = send(cluster, "SELECT device, power FROM v", form="csv")
report({"v": "" if got == (200, "device,power\na,5.0\n") else repr(got)})
