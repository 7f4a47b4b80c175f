"""A shorter retention that was undone after `DROP SERIES` stays on the rows that the undrop brings back, and destroys them.

Kind: loss
Promise: E4, E7, docs/reference/influxql.md (after `DROP SERIES` "the table keeps its own retention")
Takes: plain use
Shows: always
Trigger: a table's 90 days are shortened to 9, and it is emptied with `DROP SERIES`. An agent writes to it. The period is set back to 90 days, and
    `DROP SERIES` is undone under another name. In the control no agent writes.
Expected: the row of 20 days is back, and no shorter period is left to become final.
Got: the row is hidden, and the 9 days are still to become final.
Cause: crates/catalog/src/hint.rs, `with_emptied`. A period reaches the emptied table only while its successor has no columns.
Siblings: the same after two `DROP SERIES`, and for `inherit`.
"""

import time

from finding import CONTROL, conclude
from rig import SECOND, need, rig

CONFIGURE, OLD, seen = "/api/v3/configure/", (int(time.time()) - 20 * 86400) * SECOND, {}

with rig() as it:
    for name, earlier in ("own", "90d"), ("heir", "inherit"):
        it.write("plant", [f"{name} v=1i {OLD}"])
        it.run("table", "retain", "--db", "plant", name, earlier, "--now")
        it.run("table", "retain", "--db", "plant", name, "9d")
        need(not it.influxql("plant", f"DROP SERIES FROM {name}"), "DROP SERIES")
        if not CONTROL:
            it.write("plant", [f"{name} v=2i"])
        it.run("table", "retain", "--db", "plant", name, earlier)
        it.run("table", "undrop", "--db", "plant", name, "--as", f"{name}_old")
        seen[name] = it.count("plant", f"{name}_old")
    pending = it.call("GET", CONFIGURE + "undrop")[1]

conclude(set(seen.values()) != {1} or pending != [], f"rows that are back: {seen}; still to become final: {pending}")
