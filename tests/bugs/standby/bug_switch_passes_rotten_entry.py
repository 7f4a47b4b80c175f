"""A switch passes an entry of the catalog that has rotted at the standby. The new primary's nodes then exit, and no site takes writes.

Kind: outage
Promise: A standby "fetches again what its store loses, and what rots there", and a switch "reads it for up to 20 s to mend what has rotted" (docs/operate/standby.md)
Takes: a bit that flips in the standby's bucket, and a planned switch
Shows: always, on 0.8.1 too
Trigger: A bit flips in an entry that the standby's node has long applied, and a switch follows. In the control the entry is deleted.
Cause: crates/standby/src/mirror/reread.rs reads only what the cut names, and entries.rs goes by a listing.
Siblings: bug_switch_passes_rotten_segment.py
"""

from finding import CONTROL, conclude
from rig import attempt, column, pair, taker_of
from rigs import rig_of

with pair() as (east, west):
    east.save("plant", "t v=1i 1")
    west.catch_up()
    bucket = rig_of("backup").main_bucket(west)
    entries = bucket.keys("catalog/log/")
    (bucket.delete if CONTROL else bucket.flip)(entries[len(entries) // 2])
    said = attempt(west, 60, "standby", "switch")
    taker = taker_of("plant", "t v=2i 2", west)
    found = taker and column(taker, "plant", "t")
conclude(found != [1, 2], f"the switch says {said!r}, and the standby then has {found}")
