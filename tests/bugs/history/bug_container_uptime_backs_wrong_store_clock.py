"""The store's wrong clock hides and destroys live rows, if a node's container shows a longer uptime than that of the one which recorded the time.

Kind: loss
Promise: E8, W11, docs/start/guarantees.md ("One wrong clock, on a node or on the store, hides and destroys nothing")
Takes: rare faults
Shows: always. Release 0.6.0 holds
Trigger: a row has 400 s left. The store restarts with its clock 800 s ahead. The node restarts with the right clock, in a time namespace whose uptime is
    700 s longer. The boot ID is the same, as for containers on one host that each have an uptime of their own. In the control the uptime is the host's.
Expected: the row shows.
Got: 200 without it. In a longer run it was destroyed within 45 s, and did not return with right clocks.
Cause: crates/clock/src/sources.rs:120 rejects an uptime only if it passes the store's clock, which is here the wrong one. The count is then 700 s ahead,
    with nothing unconfirmed, and is the middle source.
Siblings: bug_container_uptime_backs_wrong_clock.py, where the node's clock is the wrong one.
"""

import signal
import time

from finding import CONTROL, conclude
from rig import Rig, wait_for
from rigs import rig_of

with Rig(1, "--grace", "0s", stores=1) as rig:
    node, store, written = rig.nodes[0], rig.stores[0], time.monotonic()
    assert node.call("POST", "/api/v3/configure/database", {"db": "plant", "retention_period": "600s"})[0] == 200
    node.save("plant", f"t v=1i {time.time_ns() - 200 * 10**9}")
    assert node.rows("plant", "SELECT v FROM t")
    node.stop(signal.SIGTERM)
    store.stop(signal.SIGTERM)
    store.argv[:0] = ["env", *(f"{name}={value}" for name, value in rig_of("known").clock(800).items())]
    store.start()
    node.argv[:0] = [] if CONTROL else ["unshare", "--time", "--boottime", "700"]
    node.start()
    wait_for("the node to be ready", node.ready)
    rows, left = node.rows("plant", "SELECT v FROM t"), 400 - (time.monotonic() - written)
    assert left > 0, "the machine was too slow"
conclude(not rows, f"{left:.0f} s before the row expires, the rows are {rows}")
