"""After a `DELETE` that matched nothing in a table without tags, `undelete` brings back the rows of the one before.

Kind: wrong
Promise: "`undelete` takes back the table's last delete… An InfluxQL `DELETE` counts as one" (docs/use/past.md)
Takes: plain use
Trigger: the second statement names a time that has no row. In the control it has one.
Cause: The delete that stands for such a statement (crates/influxql/src/erase/mod.rs) needed a tag.
"""

from urllib.parse import urlencode

from finding import CONTROL, conclude
from network import call
from rig import DB, T0, started

with started() as rig:

    def delete(table: str, second: int) -> None:
        statement = f"DELETE FROM {table} WHERE time = {T0 + second}s"
        status, text = call(rig.cluster, rig.cluster.nodes[0], "POST", "/query?" + urlencode({"db": DB, "q": statement}))
        assert status == 200 and "error" not in text, text

    def values(table: str) -> list[float]:
        return [row["v"] for row in rig.cluster.query(DB, f"SELECT v FROM {table} ORDER BY time")[1]]

    rig.write([f"{table} v={second} {T0 + second}" for table in ("t", "far") for second in range(3)])
    assert rig.cluster.write(DB, f"far v=9 {2**63 - 1}") == 204
    for table in "t", "far":
        delete(table, 0)
        delete(table, 1 if CONTROL else 7)
    assert values("far")[-1] == 9, "the row at the end of all times stays"
    shown = []
    for _ in range(2):
        print(rig.cluster.command("undelete", "--db", DB, "t").stdout)
        shown.append(values("t"))
conclude(shown != [[1, 2], [0, 1, 2]], f"two undeletes left {shown}")
