"""A switch that failed because the standby went down is made, unasked, whenever that starts again, and the primary then refuses its clients' writes.

Kind: outage
Promise: SB8, "if it cannot finish, the primary takes them again after 7 s"; SB7, an interrupted command is run again; SB9, "Nothing promotes by itself"
Takes: an ordinary fault: the standby's nodes are killed during a switch
Shows: 3 of 3
Trigger: `switch` is given while the link is cut, and the standby's node is killed, so the command fails. The node starts again after the 25 s in which a
    switch is called off. The control gives no command.
Cause: The order is kept in the standby's head with no time (crates/standby/src/orders.rs:39). Each new leader takes it up with all of its patience
    (mirror/take_over.rs:55), though no client waits. `standby status` does not show it, and no command takes it back.
Siblings: By reading, a `promote` that was interrupted is made at the next start too, however old the cut is by then, and supersedes a primary that has long
    been back. After an undo window, `rejoin` can then no longer hand over what that has acknowledged.
"""

import threading
import time

from finding import CONTROL, conclude
from rig import attempt, link_cut, pair

with pair() as (east, west):
    east.save("plant", "t v=1i 1")
    west.catch_up()
    with link_cut(east, west):
        crash = threading.Timer(1.5, west.kill, west.nodes)
        crash.start()
        said = "not given" if CONTROL else attempt(west, 10, "standby", "switch")
        crash.join()
    time.sleep(30)
    east.save("plant", "t v=2i 2")
    west.revive()
    time.sleep(10)
    status, role = east.write("plant", "t v=3i 3"), east.standing().get("role")
    conclude(role != "primary", f"the first site's role is {role}, and a write gets {status}. switch: {said}")
