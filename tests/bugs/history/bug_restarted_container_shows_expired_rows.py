"""After a stop, a node shows expired rows, if its container's uptime has begun again and was under a minute before. Every clock is right.

Kind: wrong
Promise: crates/shard/README.md ("if every member joined with the new time, queries follow it at once")
Takes: rare faults
Shows: always. Release 0.6.0 holds
Trigger: a node runs in a time namespace whose uptime is 40 s. A row has 10 s left. The node is stopped for 70 s, and starts in one whose uptime is 1 s.
    The boot ID is the same, as for a container that has an uptime of its own. In the control the uptime is the host's.
Expected: no row.
Got: the row. By the code, queries lag by the length of the stop for as long again, or for 6 hours.
Cause: crates/clock/src/record.rs:34 takes an uptime that has fallen by up to 60 s for an age of zero, which says that there was no stop.
Siblings: bug_container_uptime_backs_wrong_clock.py
"""

import signal
import time

from finding import CONTROL, conclude
from rig import Rig, wait_for


def with_uptime(seconds: int) -> list[str]:
    return [] if CONTROL else ["unshare", "--time", f"--boottime={seconds - int(time.clock_gettime(time.CLOCK_BOOTTIME))}"]


rig = Rig(1, "--grace", "0s", stores=1)
node, argv = rig.nodes[0], rig.nodes[0].argv
node.argv = with_uptime(40) + argv
with rig:
    assert node.call("POST", "/api/v3/configure/database", {"db": "plant", "retention_period": "600s"})[0] == 200
    wait_for("a write", lambda: node.write("plant", f"t v=1i {time.time_ns() - 590 * 10**9}") == 204)
    node.stop(signal.SIGTERM)
    # A shorter stop is within the clocks' tolerance.
    time.sleep(70)
    node.argv = with_uptime(1) + argv
    node.start()
    wait_for("the node to be ready", node.ready)
    rows = node.rows("plant", "SELECT v FROM t")
conclude(bool(rows), f"a minute after the row expired, the rows are {rows}")
