"""A standby that has lost the object `site/head`, and restarts while the link is cut, becomes a second primary. What it acknowledges never reaches the first.

Kind: loss
Promise: SB9, "Nothing promotes by itself"; SB4, writes get 503 there; SB5, "It fetches again what its store loses"; SB8, a client may send to both sites
Takes: a rare combination: one lost object, and a restart while the primary is out of reach
Shows: 3 of 3
Trigger: After a switch, the first site is the standby, and has no `--standby-of`. It loses the object, and restarts behind a cut link. The control loses
    nothing.
Cause: `stand_by` (crates/standby/src/site.rs:106) takes a bucket with no head for a primary's, and so does `may_join`, though the catalog names standbys and
    a promotion and no restore has left its note. The node evicts the other site's members in its own log. No promotion is recorded, so neither site is
    superseded, and `rejoin` is refused.
Siblings: Until that restart the standby has stopped following, and reports no problem. With the link up its nodes do not start again.
"""

import time

from finding import CONTROL, conclude
from rig import attempt, column, link_cut, pair, taker_of
from rigs import rig_of

with pair() as (east, west):
    east.save("plant", "t v=1i 1")
    west.catch_up()
    west.must("standby", "switch")
    east.await_role("standby")
    west.save("plant", "t v=2i 2")
    east.catch_up()
    with link_cut(east, west):
        east.kill(*east.nodes)
        if not CONTROL:
            rig_of("backup").main_bucket(east).delete("site/head")
        east.revive()
        taker = taker_of("new", "t v=3i 3", east, seconds=20) or taker_of("new", "t v=3i 3", west)
    time.sleep(5)
    roles = [it.standing().get("role") for it in (east, west)]
    said = attempt(east, 15, "standby", "rejoin", "--of", west.url)
    found = column(west, "new", "t")
    conclude(found != [3], f"{'east' if taker is east else 'west'} acknowledged, and west has {found}. The roles are {roles}. rejoin: {said}")
