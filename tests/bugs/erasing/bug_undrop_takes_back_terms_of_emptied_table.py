"""Undoing `DROP SERIES` silently takes back a longer retention that the table was given since, and its place in a new rollup.

Kind: loss
Promise: E1, E6, Q23, Q24, docs/reference/influxql.md (after `DROP SERIES` "the table keeps its own retention and its place in rollups")
Takes: plain use
Shows: always. In releases 0.5.0 and 0.6.0 the table is not there to be changed, and both commands get 404
Trigger: a table with a retention of 9 days is emptied with `DROP SERIES`. It is given a retention of 90 days and a rollup, and both get 200.
    Then `DROP SERIES` is undone, which gets 200. The control undoes it before those two commands.
Expected: the table keeps its rows for 90 days and is in the rollup, or one of the commands is refused.
Got: its retention is 9 days again, so its rows are destroyed at that age and a line of 20 days gets 400. The rollup covers no table.
Cause: crates/catalog/src/draft/undo.rs, `unhide`. The commands change the successor that stands in for the table, and the undrop destroys
    that with its terms.
Siblings: the undoing of a shorter period that was pending at `DROP SERIES`, which reaches only the successor. A description.
"""

import time

from finding import CONTROL, conclude
from rig import SECOND, need, rig

CONFIGURE, TABLE = "/api/v3/configure/", {"db": "plant", "table": "t"}

with rig() as it:
    it.write("plant", ["t v=1i"])
    need(it.call("PUT", CONFIGURE + "table", body=TABLE | {"retention_period": "9d", "now": True})[0] == 200, "the first period")
    need(not it.influxql("plant", "DROP SERIES FROM t"), "DROP SERIES")
    undrop = [("POST", "undrop", TABLE)]
    terms = [
        ("PUT", "table", TABLE | {"retention_period": "90d"}),
        ("POST", "rollup", {"db": "plant", "name": "r", "every": "1min", "tables": ["t"]}),
    ]
    statuses = [it.call(method, CONFIGURE + path, body=body)[0] for method, path, body in (undrop + terms if CONTROL else terms + undrop)]
    period = it.call("GET", CONFIGURE + "table", TABLE)[1][0].get("retention_period")
    old_line = it.try_write("plant", [f"t v=2i {(int(time.time()) - 20 * 86400) * SECOND}"])[0]
    rolled_up = it.try_sql("plant", "SELECT count(v) AS n FROM r.t")

conclude(
    statuses == [200] * 3 and (period, old_line, rolled_up) != ("90d", 204, (200, [{"n": 2}])),
    f"the commands got {statuses}; the period is {period}, a line of 20 days got {old_line}, and the rollup gives {rolled_up}",
)
