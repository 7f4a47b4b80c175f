"""A roll from 0.8.1 must not pass a stored view of a decimal quotient, of which that release kept one digit.

Kind: wrong
Promise: a roll stops if the new release answers a stored view otherwise (docs/operate/upgrading.md)
Takes: ordinary use, and a release that changes the meaning of some SQL
Shows: always
Trigger: The view divides two decimals, and scales that up: 300 for 333.3. In the control it adds them.
Cause: As in roll_passes_release_that_changes_stored_views, whose changes are a proxy's. This one is real.
"""

import json

from finding import CONTROL, conclude
from rig import NEW, OLD, SECOND, need, up, version_of

VIEW = (
    f"CREATE VIEW share AS SELECT 1e12 * CAST(CAST(kwh AS DECIMAL(10, 0)) {'+' if CONTROL else '/'} CAST(3000000000 AS DECIMAL(10, 0)) AS DOUBLE) AS v FROM m"
)
with up(OLD) as rig:
    rig.fill()
    need(rig.write("node1", "plant", f"m,id=a kwh=1 {SECOND}") == 204, "the row")
    need(rig.ask("node1", "/api/v3/query_sql", "POST", json.dumps({"db": "plant", "q": VIEW}).encode())[0] == 200, "the view")
    roll = rig.roll("--to", version_of(NEW), "--exec", rig.into(NEW), "--undo-exec", rig.into(OLD))
    status = roll.wait()
    need(status == 0 or rig.was_turned_back(roll) and "the view share of database plant" in roll.said, "the roll stopped for another reason")
    conclude((status == 0) != CONTROL, f"the roll exited with {status}")
