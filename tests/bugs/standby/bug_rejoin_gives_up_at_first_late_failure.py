"""`rejoin` ends at the first failure of a request that has been under way for a minute, though the primary is back at once.

Kind: other
Promise: docs/operate/standby.md: `rejoin` "merges the rows into the primary", and makes the site a standby
Takes: an ordinary fault: a node that hangs and is restarted
Shows: always, after 70 s. 0.8.0 does not have it
Trigger: The primary's node stands still for 65 s while the stranded rows are on their way, and is then restarted. In the control it does for 5 s.
Cause: `ask` in src/standby/rejoin.rs counts its patience from the start of the failed request, and `merge` sends a piece again only after 90 s.
Siblings: nothing is lost, and the command asks to be run again.
"""

import signal
import threading
import time

from finding import CONTROL, conclude
from rig import attempt, link_cut, pair
from slow_link import megabyte, narrow


def hang() -> None:
    time.sleep(3)
    west.nodes[0].send(signal.SIGSTOP)
    time.sleep(5 if CONTROL else 65)
    west.kill(west.nodes[0])
    west.revive()


with pair("--memory", "2GiB") as (east, west):
    east.save("plant", "t v=1i 1")
    west.catch_up()
    with link_cut(east, west):
        time.sleep(1)
        for number in range(3):
            east.save("plant", megabyte(number))
        west.must("standby", "promote")
    narrow(f"tcp dport {west.port}", 4)
    fault = threading.Thread(target=hang)
    fault.start()
    said = attempt(east, 150, "standby", "rejoin", "--of", west.url)
    fault.join()
    rows = west.sql("plant", "SELECT count(*) AS n FROM noise")
conclude(rows != [{"n": 3000}], f"the primary gives {rows}, and `rejoin` says: {said}")
