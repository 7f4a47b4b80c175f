"""`rejoin` merges no stranded point of a database that the primary has brought back with `undrop --as`, and says that it is dropped.

Kind: other
Promise: SB12, docs/operate/standby.md: "A delete or drop that was taken back before the `rejoin` does not count, and after `undrop --as` the point gets the new name"
Takes: an ordinary fault: a promotion, and a mistaken drop that is undone with `--as`, as it must be once a sender has used the name again
Shows: 3 of 3
Trigger: The database returns under another name. The control brings it back under its own.
Cause: `start` (crates/standby/src/stranded/merge.rs:93) looks the database up by the old site's name, and only then compares the shared ID.
Siblings: The points are set aside under the old name, so the `windlass write` that the command suggests puts them in whichever database has that now.
"""

from finding import CONTROL, conclude
from rig import column, link_cut, pair, unplaced

NAME = "plant" if CONTROL else "plant_old"

with pair() as (east, west):
    east.save("plant", "turbine v=1i 1")
    west.catch_up()
    with link_cut(east, west):
        west.must("standby", "promote")
        east.save("plant", "turbine v=2i 2")
        west.must("database", "drop", "plant")
        west.must("database", "undrop", "plant", "--as", NAME)
    east.await_role("superseded")
    print(east.must("standby", "rejoin", "--of", west.url))
    found = column(west, NAME, "turbine")
    conclude(found != [1, 2], f"{NAME} has {found}; unplaced: {unplaced(east)!r}")
