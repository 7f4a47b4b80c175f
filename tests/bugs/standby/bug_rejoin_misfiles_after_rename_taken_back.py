"""`rejoin` puts stranded points into a new field if the old site had made a rename and taken it back, and the primary has made that rename.

Kind: wrong
Promise: docs/operate/standby.md, "Stranded rows": a point follows the primary's renames
Takes: an ordinary fault, and a rename that is taken back at the old site and made again after the promotion
Shows: always. 0.8.0 does not have it
Trigger: The cut-off primary renames `temp` to `oil` and back, and saves `temp=80`. The standby is promoted, and renames `temp` to `oil`. After `rejoin`,
    `oil` lacks the point, and a new field `temp` has it. In the control the old site renames nothing.
Cause: `Row::rename` in crates/standby/src/stranded/pending.rs spares a point called `from` if any of its noted renames is the same. It takes that for a
    new field under the freed name, though a later rename has given the name back to the first.
Siblings: by reading, a point that was overwritten after the two renames is set aside as unplaced, and loading that file undoes the overwrite.
"""

import time

from finding import CONTROL, conclude
from rig import column, link_cut, pair, unplaced

RENAME = ("field", "rename", "--db", "plant", "t")

with pair() as (east, west):
    east.save("plant", "t temp=79i 1")
    west.catch_up()
    with link_cut(east, west):
        time.sleep(1)
        if not CONTROL:
            east.must(*RENAME, "temp", "oil")
            east.must(*RENAME, "oil", "temp")
        east.save("plant", "t temp=80i 2")
        west.must("standby", "promote")
        west.await_ready()
        west.must(*RENAME, "temp", "oil")
    print(east.must("standby", "rejoin", "--of", west.url))
    oil, temp, aside = column(west, "plant", "t", "oil"), column(west, "plant", "t", "temp"), unplaced(east)
conclude(oil != [79, 80], f"the primary has oil {oil} and temp {temp}, and set aside is {aside!r}")
