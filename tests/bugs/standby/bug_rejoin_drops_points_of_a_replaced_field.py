"""`rejoin` drops a live field's stranded points unsaid, if both sites have dropped another field and given this one its name.

Kind: loss
Promise: docs/operate/standby.md, "Stranded rows": a point is merged or set aside unless the primary has erased it, and "a rename that both sites have made counts once"
Takes: an ordinary fault, and a drop and a rename that the operator makes again after the promotion
Shows: always. 0.8.0 has it too
Trigger: The cut-off primary drops `oil`, renames `temp` to `oil`, and saves `oil=80`. The standby is promoted, and the operator repeats both changes. After
    `rejoin` the field has its earlier point and lacks that one, with nothing unplaced. In the control `oil` was dropped before the link was cut.
Cause: `Pending::drop_field` in crates/standby/src/stranded/pending.rs goes by the name alone, though the point's note says that it has that name from a
    rename which the primary has yet to repeat.
Siblings: by reading, the reverse too: if the primary drops `temp`, its points come back as `oil`.
"""

import time

from finding import CONTROL, conclude
from rig import column, link_cut, pair, unplaced

DROP, RENAME = ("field", "drop", "--db", "plant", "t", "oil"), ("field", "rename", "--db", "plant", "t", "temp", "oil")

with pair() as (east, west):
    east.save("plant", 't temp=79i,oil="wrong" 1')
    if CONTROL:
        east.must(*DROP)
    changes = [RENAME] if CONTROL else [DROP, RENAME]
    west.catch_up()
    with link_cut(east, west):
        time.sleep(1)
        for change in changes:
            east.must(*change)
        east.save("plant", "t oil=80i 2")
        west.must("standby", "promote")
        west.await_ready()
        for change in changes:
            west.must(*change)
    print(east.must("standby", "rejoin", "--of", west.url))
    oil, aside = column(west, "plant", "t", "oil"), unplaced(east)
conclude(80 not in oil and "=80i" not in aside, f"the primary has oil {oil}, and set aside is {aside!r}")
