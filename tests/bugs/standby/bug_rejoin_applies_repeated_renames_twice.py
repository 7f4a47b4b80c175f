"""`rejoin` drops a stranded point unsaid, and puts another field's value in its place, if the primary has renamed a field to a name that the row has too.

Kind: loss
Promise: docs/operate/standby.md, "Stranded rows": a point is merged, or else kept in `stranded-TIME-unplaced.lp`, unless the primary has written or erased it
Takes: an ordinary fault, and a rename that the operator makes again after the promotion
Shows: always. 0.8.0 has it too
Trigger: The cut-off primary renames `temp` to `oil`, and saves `oil=80,temp=20`, the latter from a new sensor. The standby is promoted, and the operator
    repeats the rename there. `rejoin` reports the row as merged, with nothing unplaced, and the primary shows `oil=20`. In the control the rename is not
    repeated.
Cause: The old site's feed names a field as it was called when the row was written. `Pending::rename_field` in crates/standby/src/stranded/pending.rs
    renames it in every row, also in those from after the same rename, and `extend` replaces a point that already has the new name.
Siblings: The same loss with no rename at the old site, if clients there merely wrote both names. By reading, `undrop_field` and `undrop_table` replace
    points alike, and two fields whose names were exchanged at both sites get each other's values.
"""

import time

from finding import CONTROL, conclude
from rig import column, link_cut, pair, unplaced

RENAME = ("field", "rename", "--db", "plant", "t", "temp", "oil")

with pair() as (east, west):
    east.save("plant", "t temp=79i 1")
    west.catch_up()
    with link_cut(east, west):
        time.sleep(1)
        east.must(*RENAME)
        east.save("plant", "t oil=80i,temp=20i 2")
        west.must("standby", "promote")
        west.await_ready()
        if not CONTROL:
            west.must(*RENAME)
    print(east.must("standby", "rejoin", "--of", west.url))
    oil, temp, aside = column(west, "plant", "t", "oil"), column(west, "plant", "t", "temp"), unplaced(east)
conclude(20 in oil or 80 not in oil and "=80i" not in aside, f"the primary has oil {oil} and temp {temp}, and set aside is {aside!r}")
