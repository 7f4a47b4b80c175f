"""After `DROP SERIES` and a rollback of the coordinator, the undrop gets 409 for a table that nobody has created.

Kind: wrong
Promise: E4, U1, docs/reference/influxql.md ("`DROP SERIES` without `WHERE` can be undone like `DROP MEASUREMENT`")
Takes: plain use, while releases are mixed
Shows: always. A cluster of 0.5.0 or 0.6.0 alone holds
Trigger: a table with a retention of its own is emptied with `DROP SERIES` under a new coordinator. That node restarts, and one of 0.6.0 takes over. The
    table is undropped through a new node. In the control it has no retention of its own.
Expected: 200, and the row is back.
Got: 409, "another table 't' already exists". Freeing the name with `table drop --now` then destroys the row.
Cause: crates/catalog/src/draft/undo.rs:60. Only a new coordinator lets the successor without columns give way, and the request does not ask for it.
Siblings: a node of 0.5.0 lists the successor in `SHOW MEASUREMENTS`.
"""

import os
import signal
from urllib.parse import urlencode

from finding import CONTROL, conclude
from rig import Process, Rig, wait_for

CONFIGURE, TABLE = "/api/v3/configure/", {"db": "plant", "table": "t"}

rig = Rig(2, "--grace", "0s", stores=1)
old, new = rig.nodes
old.argv[0] = os.environ["WINDLASS_PREVIOUS_BINARY"]


def hand_over(node: Process) -> None:
    node.stop(signal.SIGTERM)
    node.start()
    wait_for("the other node to coordinate", lambda: node.ready() and rig.coordinator() is not node)


with rig:
    hand_over(old)
    new.save("plant", "t v=1i")
    assert CONTROL or new.call("PUT", CONFIGURE + "table", TABLE | {"retention_period": "9d"})[0] == 200
    assert "error" not in new.call("POST", "/query?" + urlencode({"db": "plant", "q": "DROP SERIES FROM t"}))[1]
    hand_over(new)
    undrop = new.call("POST", CONFIGURE + "undrop", TABLE)
    rows = new.rows("plant", "SELECT v FROM t")
conclude(not rows, f"the undrop got {undrop}, and the rows are {rows}")
