"""An undrop under the name of another table, which `DROP SERIES` has emptied, destroys that table's retention and its place in a rollup.

Kind: loss
Promise: E4 (409 if the name is taken), Q23, docs/reference/influxql.md (after `DROP SERIES` "the table keeps its own retention and its place in rollups")
Takes: plain use
Shows: always. Releases 0.5.0 and 0.6.0 keep no emptied table
Trigger: in a database of 9 days, `alarms` is kept for 90 days, is named by a rollup, and is emptied. Another table is dropped, and brought back as
    `alarms`. The control leaves out that undrop.
Expected: 409, or `alarms` keeps its period and its place in the rollup.
Got: 200. `alarms` now keeps rows for 9 days, so a line of 20 days gets 400. The rollup still lists it, and takes none of its rows.
Cause: crates/catalog/src/draft/undo.rs, `unhide`. Any successor gives way to any table, and not only to the one that it stands in for.
Siblings: `unhide_over_stand_in` in crates/server/src/routes/configure/undo.rs does the same under an older coordinator.
"""

import time

from finding import CONTROL, conclude
from rig import SECOND, need, rig

CONFIGURE, ALARMS = "/api/v3/configure/", {"db": "plant", "table": "alarms"}

with rig() as it:
    need(it.call("POST", CONFIGURE + "database", body={"db": "plant", "retention_period": "9d"})[0] == 200, "the database")
    it.write("plant", ["alarms v=1i", "staged v=2i"])
    need(it.call("PUT", CONFIGURE + "table", body=ALARMS | {"retention_period": "90d"})[0] == 200, "the period")
    need(it.call("POST", CONFIGURE + "rollup", body={"db": "plant", "name": "r", "every": "1min", "tables": ["alarms"]})[0] == 200, "the rollup")
    need(not it.influxql("plant", "DROP SERIES FROM alarms"), "DROP SERIES")
    need(not it.influxql("plant", "DROP MEASUREMENT staged"), "DROP MEASUREMENT")
    undrop = None if CONTROL else it.call("POST", CONFIGURE + "undrop", body={"db": "plant", "table": "staged", "as": "alarms"})[0]
    period = it.call("GET", CONFIGURE + "table", ALARMS)[1][0].get("retention_period")
    line = it.try_write("plant", ["alarms v=3i"])[0]
    rolled_up = it.try_sql("plant", "SELECT max(v) AS v FROM r.alarms")
    old_line = it.try_write("plant", [f"alarms v=4i {(int(time.time()) - 20 * 86400) * SECOND}"])[0]

conclude(
    (period, line, rolled_up, old_line) != ("90d", 204, (200, [{"v": 3}]), 204),
    f"the undrop got {undrop}; the period is {period}, a line of 20 days got {old_line}, and the rollup gives {rolled_up}",
)
