"""While a node of an earlier release coordinates, `DROP SERIES` through a new node takes the table's own retention and its place in a rollup.

Kind: loss
Promise: E6, Q23, docs/reference/influxql.md (after `DROP SERIES` "the table keeps its own retention and its place in rollups")
Takes: plain use, while releases are mixed
Shows: always. A cluster of 0.5.0 alone does the same
Trigger: a node of 0.6.0 coordinates. In a database of 9 days, a table is kept for 90 days and named by a rollup. A new node is sent `DROP SERIES`, and
    the table is written again. In the control both nodes are new.
Expected: the table keeps its terms, or the statement is refused.
Got: it succeeds. The table now keeps rows for 9 days, and the rollup does not cover it.
Cause: crates/catalog/src/hint.rs. The successor is made by the coordinator, and an older one passes over `Hint::Empties`. The asked node knows both that
    releases are mixed and that the table has terms.
Siblings: such a coordinator passes over `Hint::ResolvedAt` too, so a policy that is created beside `DROP DATABASE` can outlive it.
"""

import os
from urllib.parse import urlencode

from finding import CONTROL, conclude
from rig import Rig

CONFIGURE, TABLE = "/api/v3/configure/", {"db": "plant", "table": "t"}

rig = Rig(2, "--grace", "0s", stores=1)
first, new = rig.nodes
if not CONTROL:
    first.argv[0] = os.environ["WINDLASS_PREVIOUS_BINARY"]

with rig:
    assert new.call("POST", CONFIGURE + "database", {"db": "plant", "retention_period": "9d"})[0] == 200
    new.save("plant", "t v=1i")
    assert new.call("PUT", CONFIGURE + "table", TABLE | {"retention_period": "90d"})[0] == 200
    assert new.call("POST", CONFIGURE + "rollup", {"db": "plant", "name": "r", "every": "1min", "tables": ["t"]})[0] == 200
    emptied = new.call("POST", "/query?" + urlencode({"db": "plant", "q": "DROP SERIES FROM t"}))[0]
    new.save("plant", "t v=2i")
    has_period = '"90d"' in new.call("GET", f"{CONFIGURE}table?{urlencode(TABLE)}")[1]
    rolled_up = new.query("plant", "SELECT max(v) AS v FROM r.t")
conclude(
    not has_period or rolled_up != (200, [{"v": 2}]),
    f"DROP SERIES got {emptied}; the table has {'kept' if has_period else 'lost'} its period, and the rollup gives {rolled_up}",
)
