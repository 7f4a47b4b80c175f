"""Under a rollup, giving a young table a longer retention of its own brings back rows that had expired under its database's final one.

Kind: wrong
Promise: E7, E2 (docs/use/managing-data.md: "Once a period is final, lengthening it does not bring back what has expired")
Takes: plain use
Shows: always
Trigger: a database has 30 days and a rollup. A write makes a table, and its row expires. The table is then set to `forever`. The control has no rollup.
Expected: the row stays gone.
Got: queries show it again. That takes all that the table has lost since the rollup last closed its time, up to a sixteenth of the period or one bucket.
Cause: crates/catalog/src/draft/rollups.rs:144. `is_new` takes a table that was made since the last closing to have lost no rows, and opens all its
    time. It may have lost some by the database's period, and a table under a rollup heeds no later expiry.
Siblings: none seen. A longer period for the whole database closes the time first.
"""

import time

from finding import CONTROL, conclude
from rig import Rig, wait_for

CONFIGURE, SECOND = "/api/v3/configure/", 10**9

with Rig(1, stores=1) as rig:
    node = rig.nodes[0]
    assert node.call("POST", CONFIGURE + "database", {"db": "plant", "retention_period": "30d"})[0] == 200
    assert CONTROL or node.call("POST", CONFIGURE + "rollup", {"db": "plant", "name": "ten", "every": "10min"})[0] == 200
    node.save("plant", f"t,s=a v=1i {time.time_ns() - (30 * 86400 - 3) * SECOND}")
    wait_for("the row to expire", lambda: node.query("plant", "SELECT v FROM t") == (200, []))
    time.sleep(2)
    assert node.call("PUT", CONFIGURE + "table", {"db": "plant", "table": "t", "retention_period": "forever"})[0] == 200
    rows = node.rows("plant", "SELECT v FROM t")
conclude(bool(rows), f"after the longer period, the table has the expired rows {rows}")
