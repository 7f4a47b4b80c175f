"""One node's wrong clock hides and destroys live rows, if its container shows a longer uptime than that of the node which recorded the time.

Kind: loss
Promise: E8, W11, docs/start/guarantees.md ("One wrong clock, on a node or on the store, hides and destroys nothing")
Takes: rare faults
Shows: always. Release 0.6.0 holds
Trigger: a row has 400 s left. The node restarts with its clock 800 s ahead, in a time namespace whose uptime is a day longer. The boot ID is the same,
    as for containers on one host that each have an uptime of their own. The store's clock is right. In the control the uptime is the host's.
Expected: the row shows.
Got: 200 without it. In a longer run by hand it was destroyed within 20 s, and did not return with the right clock.
Cause: crates/clock/src/sources.rs:122 adds the difference of the uptimes to the count, even past both wall clocks. The count is then a day ahead,
    with nothing unconfirmed, and makes the wrong clock the middle source.
Siblings: with right clocks nothing is hidden. By the code that count is recorded, which leaves every node open to one wrong clock for 6 hours.
"""

import signal
import time

from finding import CONTROL, conclude
from rig import Rig, wait_for
from rigs import rig_of

with Rig(1, "--grace", "0s", stores=1) as rig:
    node, written = rig.nodes[0], time.monotonic()
    assert node.call("POST", "/api/v3/configure/database", {"db": "plant", "retention_period": "600s"})[0] == 200
    node.save("plant", f"t v=1i {time.time_ns() - 200 * 10**9}")
    assert node.rows("plant", "SELECT v FROM t")
    node.stop(signal.SIGTERM)
    rig.env |= rig_of("known").clock(800)
    node.argv[:0] = [] if CONTROL else ["unshare", "--time", "--boottime", "86400"]
    node.start()
    wait_for("the node to be ready", node.ready)
    rows, left = node.rows("plant", "SELECT v FROM t"), 400 - (time.monotonic() - written)
    assert left > 0, "the machine was too slow"
conclude(not rows, f"{left:.0f} s before the row expires, the rows are {rows}")
