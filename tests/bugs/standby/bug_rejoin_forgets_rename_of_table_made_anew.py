"""`rejoin` applies a rename that both sites have made once more to the rows of a table that the old site has dropped and made anew, so they overwrite another field.

Kind: wrong
Promise: docs/operate/standby.md: rows are merged "by their names", and "a rename that both sites have made counts once"
Takes: the same rename at both sites while they are apart, then a drop at the old site, and a write of the field's former name
Shows: always. 0.8.0 has it too
Trigger: Both sites rename `a` to `c`. The old one drops the table, and then saves `a=7` at the time of the shared row. In the control it drops nothing.
Cause: `Renames` in crates/standby/src/stranded/renames.rs keeps them by the table's ID, so the new table has none, while the primary matches its own by the name.
"""

from finding import CONTROL, conclude
from rig import column, link_cut, pair, unplaced

with pair("--grace", "0s") as (east, west):
    east.save("plant", "t a=1i 1")
    west.catch_up()
    with link_cut(east, west):
        west.must("standby", "promote")
        for it in (east, west):
            it.must("field", "rename", "--db", "plant", "t", "a", "c")
        if not CONTROL:
            east.must("table", "drop", "--db", "plant", "t")
        east.save("plant", "t a=7i 1")
    east.await_role("superseded")
    east.must("standby", "rejoin", "--of", west.url)
    a, c, kept = column(west, "plant", "t", "a"), column(west, "plant", "t", "c"), unplaced(east)
conclude(c != [1] or (a != [7] and "a=7i" not in kept), f"the primary has a={a} and c={c}, where 7 was written to a and 1 to c")
