"""A cursor that is under two minutes old gets 410 after a planned switch.

Kind: outage
Promise: "A cursor works on any node, across ... a switch of sites", "for at least five minutes" (docs/use/feed.md)
Takes: plain use
Shows: always
Trigger: Its stream is trimmed more than eight times, and the sites are switched. The control does not switch.
Cause: `bring_reels` copies only the last eight runs, and only of streams that are still open.
"""

import time

from finding import CONTROL, conclude
from rig import pair

with pair("--flush-interval", "2s") as (east, west):
    east.save("plant", "t v=0i 0")
    cursor = east.feed("plant")[2]
    for number in range(1, 161):
        east.save("plant", f"t v={number}i {number}")
        time.sleep(0.5)
    if not CONTROL:
        west.must("standby", "switch")
    status, lines, last = (east if CONTROL else west).feed("plant", cursor)
    conclude(len(lines) != 160, f"{len(lines)} of 160 rows, and then {status} {last}")
