"""A node whose clock runs fast or slow never notices: it hides live rows, refuses valid tokens or takes expired ones, and reports no skew.

Kind: wrong
Promise: E8, W11, P1, docs/start/guarantees.md ("One wrong clock, on a node or on the store, hides and destroys nothing"), docs/operate/securing.md ("A node whose clock is
    over 5 s from the store's makes and checks tokens by the store's"), crates/shard/README.md (`clock_skew_seconds`)
Takes: ordinary fault
Shows: always
Trigger: a node's clock starts right and gains time, as on a machine without NTP. That takes weeks to add up to minutes, so here it runs eight times
    as fast for 16 s. A row and a token have 80 s left. In the control the clock is as far ahead, but from the start.
Expected: the row shows, the token works, and `clock_skew_seconds` is near the truth.
Got: 200 without the row, 401, and a skew of a few seconds, for as long as the node runs.
Cause: crates/clock/src/lib.rs:215. The store's clock is read once, and then carried on by this node's monotonic clock. It is read again only if that
    estimate parts from the wall clock, which a drift never causes, since both run on one oscillator. So does the count: all three sources are one.
Siblings: the time that destroys rows comes from the same sources. A virtual machine that is paused, with both clocks standing, is the slow case.
"""

import json
import time

from finding import CONTROL, conclude
from rig import Rig, wait_for
from rigs import rig_of

CONFIGURE, SECOND, LEFT = "/api/v3/configure/", 10**9, 80

with Rig(1, "--grace", "0s", stores=1) as rig:
    node, operator = rig.nodes[0], rig.token
    assert node.call("POST", CONFIGURE + "database", {"db": "plant", "retention_period": "1h"})[0] == 200
    node.save("plant", f"t,s=a v=1i {time.time_ns() - (3600 - LEFT) * SECOND}")
    guest = json.loads(node.call("POST", CONFIGURE + "token", {"token_name": "ana", "operator": True, "expiry_secs": LEFT})[1])["token"]
    ends = time.monotonic() + LEFT
    node.stop(15)
    clock = rig_of("known").clock(112)
    rig.env |= clock if CONTROL else {"LD_PRELOAD": clock["LD_PRELOAD"], "FAKETIME": "+0 x8", "NO_FAKE_STAT": "1"}
    node.start()
    wait_for("the node to be ready", node.ready)
    time.sleep(16)
    rows, skew = node.rows("plant", "SELECT v FROM t"), node.metric("clock_skew_seconds")
    rig.token = guest
    status = node.query("plant", "SELECT 1")[0]
    left = ends - time.monotonic()
    assert left > 0, "the machine was too slow"
conclude(
    not rows or status == 401, f"{left:.0f} s before they expire, the rows are {rows} and the token gets {status}; the node reports a skew of {skew:.0f} s"
)
