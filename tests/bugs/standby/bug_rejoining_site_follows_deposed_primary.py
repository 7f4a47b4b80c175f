"""A standby that is copying anew follows the deposed primary of its `--standby-of` if the new one is silent.

Kind: wrong
Promise: `--standby-of` "counts only for an empty bucket", and a query reads "a state that the primary really had" (docs/operate/standby.md)
Takes: a rare combination: two standbys, a primary that has not heard of the promotion, and a fault during a rejoin
Shows: always
Trigger: The second standby rejoins the promoted one, whose node is then paused for a while. In the control it is not.
Cause: `ask_primary` (crates/standby/src/mirror/link.rs) falls back to that setting, and a site with no cut has no entry by which to tell.
"""

import signal
import time

from finding import CONTROL, conclude
from rig import SMALL, column, link_cut, need, pair, site

with pair() as (east, west), site(*SMALL, number=2, nodes=1, of=east) as north:
    east.save("plant", "t v=1i 1")
    west.catch_up()
    with link_cut(east, west):
        east.save("plant", "t v=2i,w=1i 2")
        north.catch_up()
        west.must("standby", "promote")
        west.save("plant", "t v=3i 3")
        need(north.ask("POST", "/api/standby/rejoin", of=west.url, discard="true")[0] == 200, "the rejoin to begin")
        if not CONTROL:
            west.nodes[0].send(signal.SIGSTOP)
        time.sleep(20)
        west.nodes[0].send(signal.SIGCONT)
        time.sleep(5)
        found = column(north, "plant", "t")
        conclude(found != [1, 3], f"the standby has {found}, and follows {north.standing()['primary_urls']}")
