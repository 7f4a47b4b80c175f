"""While a node of 0.8.0 leads a standby, a new one puts a lost head back from a spare of any age. Queries go back to that cut, and a promotion drops the rest.

Kind: wrong
Promise: "No later query there reads an earlier one"; its role is in `site/head`, "which it puts back from `site/spare`" (docs/operate/standby.md)
Takes: a rare combination: a roll, one lost object, and the primary out of reach
Shows: always. Release 0.8.0 alone refuses the query
Trigger: The leader runs 0.8.0 and the other node this build. A row comes over and is read. The primary is killed, and `site/head` is lost. In the control both nodes
    are new.
Expected: both rows, or an error.
Got: the first row alone, before and after a promotion.
Cause: Only a new node keeps the spare, at its start and when it changes the head itself (`Head::update`, crates/standby/src/head.rs). `Head::read` trusts it,
    and raises its counter so that running nodes take its cut for a later one.
Siblings: Seen too at a site that went back to 0.8.0, handed over in a switch, and lost its head before its next upgrade. By reading, the same where the
    spare's puts take over `SPARE_PATIENCE`.
"""

import time

from cluster import lower, previous
from finding import CONTROL, conclude
from rig import SMALL, attempt, need, site
from rigs import rig_of

SQL, BOTH = "SELECT v FROM t ORDER BY time", (200, [{"v": 1}, {"v": 2}])

with site(*SMALL, nodes=1) as east, site(*SMALL, "--grace", "0s", number=1, of=east) as west:
    lower(east.folder)
    west.catch_up()
    east.save("plant", "t v=1i 1")
    leader, new = west.nodes
    leader.restart(None if CONTROL else previous())
    new.stop()
    time.sleep(1.5)
    new.start()
    west.await_ready()
    west.catch_up()
    east.save("plant", "t v=2i 2")
    west.catch_up()
    need(west.query("plant", SQL) == BOTH, "the standby to have both rows")
    east.kill()
    time.sleep(1)
    rig_of("backup").main_bucket(west).delete("site/head")
    time.sleep(2)
    before = west.query("plant", SQL)
    print(west.standing(), attempt(west, 15, "standby", "promote"))
    time.sleep(2)
    after = west.query("plant", SQL)
    conclude(before[0] == 200 and before != BOTH, f"after both rows, the standby gave {before}, and after `promote` {after}")
