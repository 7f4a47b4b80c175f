"""After a `DELETE` that matched no series, `undelete` brings back the rows of the one before.

Kind: wrong
Promise: "`undelete` takes back the table's last delete… An InfluxQL `DELETE` counts as one" (docs/use/past.md)
Takes: plain use
Trigger: the second statement names a device that does not exist. In the control it does.
Cause: crates/influxql/src/erase/mod.rs committed nothing for a table in which it found no series.
"""

from urllib.parse import urlencode

from finding import CONTROL, conclude
from network import call
from rig import DB, T0, started

with started() as rig:
    rig.write([f"t,id={device} v=1 {T0}" for device in "abc"])
    for device in ("a", "b" if CONTROL else "x"):
        status, text = call(rig.cluster, rig.cluster.nodes[0], "POST", "/query?" + urlencode({"db": DB, "q": f"DELETE FROM t WHERE id = '{device}'"}))
        assert status == 200 and "error" not in text, text
    shown = []
    for _ in range(2):
        print(rig.cluster.command("undelete", "--db", DB, "t").stdout)
        shown.append("".join(row[0] for row in rig.rows("SELECT v FROM t GROUP BY id")))
conclude(shown != ["bc", "abc"], f"two undeletes left the devices {shown}")
