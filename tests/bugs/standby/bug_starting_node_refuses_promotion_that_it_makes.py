"""A standby's node that is starting answers `promote` with 409, "all of this site's nodes are stopping", and then promotes the site.

Kind: other
Promise: SB9, `promote` takes over and says from what time to send again; C5, a command that fails prints the reason
Takes: an ordinary fault: the primary is lost while the standby's nodes are stopped, and a script starts one and repeats `promote` until it is answered
Shows: 3 of 3. It holds on 0.8.0
Trigger: The order comes before the node has stored its seat, on a store as slow as S3. The control waits until the node is ready, and a second more.
Cause: `order` (crates/standby/src/orders.rs:51) takes a head with no seat that is up for a site that is stopping. A node takes orders before `keep_seat`
    (crates/standby/src/mirror/seats.rs) has first run, and the order stays in the head.
Siblings: `switch` takes the same path.
"""

import time

from cluster import wait_for
from finding import CONTROL, conclude
from rig import SMALL, site

SLOW = ("--store-nodes", "1", "--store-latency", "50,15")

with site(*SMALL, nodes=1) as east, site(*SMALL, "--grace", "0s", number=1, nodes=1, flags=SLOW, of=east) as west:
    east.save("plant", "turbine v=1i 1")
    west.catch_up()
    west.nodes[0].stop()
    east.kill()
    west.revive()
    if CONTROL:
        wait_for("the node", west.nodes[0].ready)
        time.sleep(1)
    deadline = time.monotonic() + 60
    while (answer := west.ask("POST", "/api/standby/promote"))[0] in (-1, 503) and time.monotonic() < deadline:
        pass
    west.await_role("primary")
    conclude(answer[0] == 409, f"the site is the primary, and the order got {answer[0]} {answer[1][:120]}")
