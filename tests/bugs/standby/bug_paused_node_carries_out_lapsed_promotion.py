"""A `promote` that failed is carried out over two minutes later by a node that was paused meanwhile, and supersedes a sound primary.

Kind: outage
Promise: "A `switch` or `promote` that has not begun its last step lapses after two minutes"; "Nothing promotes a standby by itself" (docs/operate/standby.md)
Takes: a rare combination: one of the standby's nodes is paused, and the one that takes the order is killed
Shows: always, on 0.8.0 too. It waits for the two minutes
Trigger: The leader is paused. The other node stores the order and is killed, so the command fails. The leader goes on 125 s later. The control gives no order.
Cause: `Mirror::note` (crates/standby/src/mirror/mod.rs) times an order from when this node first reads it, and the head holds no time for it. So an order of
    any age is new to a running node that could not read the head.
Siblings: By reading, the same for `switch`, for a node that was cut off from its store, and for a lone node whose store went down between saving the order
    and answering.
"""

import signal
import threading
import time

from finding import CONTROL, conclude
from rig import SMALL, need, site

with site(*SMALL, nodes=1) as east, site(*SMALL, number=1, of=east) as west:
    east.save("plant", "t v=1i 1")
    leader, other = west.nodes
    other.restart()
    west.catch_up()
    leader.send(signal.SIGSTOP)
    crash = threading.Timer(0.5, west.kill, [other])
    crash.start()
    need(CONTROL or west.ask("POST", "/api/standby/promote", node=1)[0] == 0, "the order to fail")
    crash.join()
    time.sleep(125)
    east.save("plant", "t v=2i 2")
    leader.send(signal.SIGCONT)
    time.sleep(8)
    status, role = east.write("plant", "t v=3i 3"), east.standing().get("role")
    conclude(role != "primary", f"the first site's role is {role}, and a write gets {status}. The other has {west.sql('plant', 'SELECT v FROM t')}")
