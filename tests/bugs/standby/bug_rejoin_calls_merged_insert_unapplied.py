"""`rejoin` merges the row of a stranded `INSERT`, and says that the statement was not applied.

Kind: wrong
Promise: what is printed "is not applied" (docs/operate/standby.md)
Takes: an ordinary fault: a promotion
Shows: always
Trigger: The cut-off site runs an `INSERT` into a time series. The control writes a line.
Cause: `survey` (crates/standby/src/stranded/mod.rs) gives every deed since the fork.
"""

from finding import CONTROL, conclude
from rig import column, link_cut, need, pair

with pair() as (east, west):
    east.save("plant", "t v=1i 1")
    west.catch_up()
    with link_cut(east, west):
        east.save("plant", "t v=2i 2") if CONTROL else east.sql("plant", "INSERT INTO t (time, v) VALUES (now(), 2)")
        west.must("standby", "promote")
    east.await_role("superseded")
    said = east.must("standby", "rejoin", "--of", west.url)
    need(column(west, "plant", "t") == [1, 2], "the row to be merged")
    conclude("insert" in said, said)
