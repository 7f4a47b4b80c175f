"""A superseded site that has once rejoined takes writes again if it loses `site/head`.

Kind: loss
Promise: SB10, once it has heard of the promotion, "writes get 503" (docs/operate/standby.md)
Takes: a rare combination: a lost object, and a restart
Shows: always
Trigger: A site rejoins, is switched back, and is superseded again. It then loses the object and restarts. The control loses nothing.
Cause: A rejoin leaves a restore's note, and `Primary::start` (crates/standby/src/primary/mod.rs) opens any bucket that has one and no head.
"""

from finding import CONTROL, conclude
from rig import pair, taker_of
from rigs import rig_of

with pair() as (east, west):
    east.save("plant", "t v=1i 1")
    for is_last in (False, True):
        west.catch_up()
        west.must("standby", "promote")
        east.await_role("superseded")
        if not is_last:
            east.must("standby", "rejoin", "--of", west.url)
            east.must("standby", "switch")
            west.await_role("standby")
    east.kill(*east.nodes)
    if not CONTROL:
        rig_of("backup").main_bucket(east).delete("site/head")
    east.revive()
    conclude(taker_of("plant", "t v=2i 2", east, seconds=10) is east, f"its role is {east.standing().get('role')}")
