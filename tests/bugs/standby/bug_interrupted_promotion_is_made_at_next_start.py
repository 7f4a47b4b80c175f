"""A `promote` that failed because the standby went down is made when that starts again, and supersedes a primary that has long been back.

Kind: outage
Promise: SB9, "Nothing promotes a standby by itself"; SB7, an interrupted command is run again
Takes: an ordinary fault: the standby's nodes are killed during a promotion
Shows: always
Trigger: The order is given while the standby's leader is dead, and the other node is killed before it leads. The control gives no order.
Cause: As for bug_failed_switch_is_made_at_next_start.py.
"""

import threading
import time

from finding import CONTROL, conclude
from rig import need, pair

with pair(nodes=2) as (east, west):
    east.save("plant", "t v=1i 1")
    # The second node leads from now on.
    west.kill(west.nodes[0])
    time.sleep(4)
    west.revive()
    west.await_ready()
    west.catch_up()
    west.kill(west.nodes[1])
    crash = threading.Timer(0.5, west.kill, west.nodes)
    crash.start()
    need(CONTROL or west.ask("POST", "/api/standby/promote")[0] != 200, "the order to fail")
    crash.join()
    west.revive()
    time.sleep(10)
    roles = [it.standing().get("role") for it in (east, west)]
    west.must("standby", "promote")
    conclude(roles != ["primary", "standby"], f"the roles were {roles}")
