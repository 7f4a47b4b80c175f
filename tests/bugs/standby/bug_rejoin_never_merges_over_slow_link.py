"""Over a link of 1 Mbit/s, `rejoin` merges none of 15 MB of stranded rows, and asks to be run again, which sends the same request.

Kind: outage
Promise: docs/operate/standby.md: `rejoin` "merges the rows into the primary", and makes the site a standby
Takes: an ordinary fault, and under 1.5 Mbit/s between the command and the primary
Shows: always, after three minutes. 0.8.0 has it too
Trigger: The cut-off primary takes 15 MB, and the standby is promoted. The link carries that in two minutes. In the control it takes 1 MB.
Cause: src/standby/rejoin.rs sends up to 16 MiB at once, and a node waits 90 s for a body. `merge` halves a piece only after 413, and not after a time-out
    as `windlass write` does.
Siblings: `--no-merge` and `windlass write` get the rows across, but over what the primary has written or erased since.
"""

import time

from finding import CONTROL, conclude
from rig import attempt, link_cut, pair
from slow_link import megabyte, narrow

with pair("--memory", "2GiB") as (east, west):
    east.save("plant", "t v=1i 1")
    west.catch_up()
    with link_cut(east, west):
        time.sleep(1)
        for number in range(1 if CONTROL else 15):
            east.save("plant", megabyte(number))
        west.must("standby", "promote")
    narrow(f"tcp dport {west.port}", 1)
    said = attempt(east, 400, "standby", "rejoin", "--of", west.url)
    rows = west.sql("plant", "SELECT count(*) AS n FROM noise")
conclude(rows != [{"n": 1000 * (number + 1)}], f"the primary gives {rows}, and `rejoin` says: {said}")
