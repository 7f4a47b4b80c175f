"""`system.audit` has no word of a switch if the node that took the order stops before the others have carried it out.

Kind: wrong
Promise: docs/operate/securing.md: each administrative change is in `system.audit`, with who asked for it
Takes: an ordinary fault: a node is killed
Shows: always
Trigger: The primary is paused, a switch is ordered at one of the standby's two nodes, and that node is killed. In the control it lives.
Cause: `take_over` in crates/server/src/routes/standby.rs commits the deed only after the promotion's entry.
Siblings: the same for a promotion.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import wait_for
from finding import CONTROL, conclude
from rig import SMALL, site

with site(*SMALL, nodes=1) as east, site(*SMALL, number=1, nodes=2, of=east) as west, ThreadPoolExecutor() as pool:
    east.save("plant", "t v=1i 1")
    token = east.must("token", "create", "night-shift", "--operator").split()[0]
    west.catch_up()
    east.nodes[0].send(signal.SIGSTOP)
    order = pool.submit(west.ask, "POST", "/api/standby/switch", token=token)
    time.sleep(1)
    if not CONTROL:
        west.kill(west.nodes[0])
    east.nodes[0].send(signal.SIGCONT)
    wait_for("the switch", lambda: west.standing(1).get("role") == "primary", 90)
    order.result()
    time.sleep(2)
    deeds = west.sql("plant", "SELECT token FROM system.audit WHERE action = 'switch sites'", 1)
conclude(deeds != [{"token": "night-shift"}], f"the audit trail has {deeds}")
