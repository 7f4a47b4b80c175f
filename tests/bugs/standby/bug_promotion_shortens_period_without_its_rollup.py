"""A promotion carries out a shorter period without the rollup that was made for it, so the old rows are lost with their figures.

Kind: loss
Promise: "The standby has every write that was acknowledged more than `lag_seconds` ago" (docs/operate/standby.md); "A final retention erases raw rows, and no
    figures" (docs/use/past.md)
Takes: a rare combination: the standby is behind while the first two commands of docs/use/rollups.md are given with `--now`, and the primary is lost
Shows: always. Release 0.8.1 keeps the rows
Trigger: While the standby is full, the primary makes a rollup and shortens the raw rows' period for good. It is lost, and the standby gets room and is
    promoted. In the control the standby has the rollup before it is full.
Expected: the raw rows, or their figures.
Cause: crates/catalog/src/withdrawal.rs takes no period for the end of a move.
Siblings: The same after a restore or an `INSERT` that has made an archive. bug_promotion_drops_source_of_select_into.py
"""

import time

from finding import CONTROL, conclude
from rig import SMALL, need, site, small_standby

WHOLE = [{"total": 3}]


def totals(at) -> dict:
    return {table: at.sql("plant", f"SELECT sum(v) AS total FROM {table}") for table in ("t", "ten.t")}


with site(*SMALL, nodes=1) as east:
    east.save("plant", "t,id=a v=1i 1\nt,id=b v=2i 2")
    with small_standby(east) as (west, set_full):
        set_full(not CONTROL)
        east.must("rollup", "create", "--db", "plant", "ten", "--every", "10min")
        if CONTROL:
            west.catch_up()
            set_full(True)
        east.must("database", "retain", "plant", "30d", "--now")
        time.sleep(7)
        need(totals(east)["ten.t"] == WHOLE, f"the primary to have the figures: {totals(east)}")
        print("behind:", totals(west), "primary:", totals(east))
        east.kill()
        set_full(False)
        west.must("standby", "promote")
        west.await_ready()
        time.sleep(5)
        found = totals(west)
conclude(WHOLE not in found.values(), f"the promoted site has {found}")
