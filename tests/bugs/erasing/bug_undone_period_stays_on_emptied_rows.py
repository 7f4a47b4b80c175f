"""A shorter period that was undone in time still destroys the rows that `DROP SERIES` had taken, once they are brought back.

Kind: loss
Promise: E4, E7 (docs/use/managing-data.md: a shorter retention can be undone, and "setting a longer one shows them again")
Takes: plain use
Shows: always. It came with the fix that gives an emptied table its successor's terms
Trigger: a table with 90 days is emptied with `DROP SERIES`, and given 9 days by mistake. An agent writes to it. The period is set back to 90 days,
    and the old rows are brought back under another name. The undo window passes. In the control the agent writes after the period is set back.
Expected: a row of 20 days is back, and stays.
Got: all commands get 200. The row does not show, and when the window has passed it is gone for good.
Cause: crates/catalog/src/hint.rs, `with_emptied`. The shorter period goes to the emptied table too. The one that undoes it does not, since the
    successor has columns by then.
Siblings: once the emptied table is back under another name, a period for the successor goes to any earlier table that was dropped under that name.
"""

import time

from finding import CONTROL, conclude
from rig import SECOND, need, rig, until

CONFIGURE = "/api/v3/configure/"

with rig("--undo-window 15s") as it:

    def retain(table: str, period: str) -> None:
        need(it.call("PUT", CONFIGURE + "table", body={"db": "plant", "table": table, "retention_period": period})[0] == 200, period)

    it.call("POST", CONFIGURE + "database", body={"db": "plant", "retention_period": "90d"})
    it.write("plant", [f"t v=1i {(int(time.time()) - 20 * 86400) * SECOND}"])
    retain("t", "90d")
    need(not it.influxql("plant", "DROP SERIES FROM t"), "DROP SERIES")
    retain("t", "9d")
    steps = [lambda: it.write("plant", ["t v=2i"]), lambda: retain("t", "90d")]
    for step in reversed(steps) if CONTROL else steps:
        step()
    need(it.call("POST", CONFIGURE + "undrop", body={"db": "plant", "table": "t", "as": "earlier"})[0] == 200, "the undrop")
    at_first = it.count("plant", "earlier")
    until("the undo window to pass", lambda: it.call("GET", CONFIGURE + "undrop") == (200, []))
    retain("earlier", "90d")
    in_the_end = it.count("plant", "earlier")

conclude((at_first, in_the_end) != (1, 1), f"of 1 row, the undrop brought {at_first} back, and {in_the_end} were left after the undo window")
