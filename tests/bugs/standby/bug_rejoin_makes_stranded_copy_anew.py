"""`rejoin` makes a database that only the old site has restored anew at the primary, with just the rows that were written to it afterwards.

Kind: wrong
Promise: docs/operate/standby.md, "Stranded rows": a row is merged or kept, and any other change "is printed, and not applied"
Takes: a restore to an earlier time at a primary that is cut off
Shows: always. 0.8.0 has it too
Trigger: The cut-off primary restores `plant` as `copy`, and saves a row there. The standby is promoted. In the control that row makes `copy`.
Cause: The stranded rows are those of the feed, which lacks what the restore gave. A new database's are merged by its name.
"""

import time

from finding import CONTROL, conclude
from rig import column, link_cut, pair, sites, unplaced

with pair() as (east, west):
    east.save("plant", "t v=1i 1\nt v=2i 2")
    west.catch_up()
    with link_cut(east, west):
        time.sleep(2)
        if not CONTROL:
            east.must("restore", "--db", "plant", "--at", sites.rfc3339(time.time()), "--as", "copy")
        east.save("copy", "t v=3i 3")
        east.save("plant", "t v=4i 4")
        had = column(east, "copy", "t")
        west.must("standby", "promote")
    said = east.must("standby", "rejoin", "--of", west.url)
    print(said)
    plant, copy, aside = column(west, "plant", "t"), column(west, "copy", "t"), unplaced(east)
is_right = copy == had or (not CONTROL and not copy and "v=3i" in aside and "restored copy" in said)
conclude(not is_right or plant != [1, 2, 4], f"the old site's copy had {had}; the primary's has {copy}, its source {plant}, and set aside is {aside!r}")
