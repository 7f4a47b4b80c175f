"""If a restored copy that nobody has written to has a final delete by tag, a lowering stalls, and gives up minute after minute of later undo history.

Kind: loss
Promise: LW15, PA1. going-back.md: the lowering "gives up the undo history from before that", and "can take a quarter of an hour"
Takes: plain use
Shows: always. It takes over six minutes, since the janitor spares the reels for that long
Trigger: A database is restored to a time before its `delete --has-tag --now`. The level is then lowered to 0.8.1's while another database takes writes.
    In the control one row is written to the copy first.
Expected: The lowering ends, and the other database can be restored to a time just after it began.
Got: It goes on waiting for "a delete by any value of a tag", and that time is given up. In a longer run the horizon moved on five times by a minute, as
    fast as the spared reels allow, and the lowering had not ended when the run did.
Cause: A whole pass (`Janitor::pass` in crates/past/src/janitor.rs) cleans only the databases that have a folder under past/. Such a copy has none, so
    `forget_finals` is not called for it until its next scrub, up to half an hour later. `give_up::further` takes the record that is left for a sign
    that a reel is in the way, and moves the horizon on after every pass.
Fix: Have a whole pass clean every database that has finals. Let `further` move the horizon only for a reel that it has seen.
Siblings: Whatever else keeps `forget_finals` from running, such as a segment store that is away. If the restore is hours old, each pass gives up a minute.
"""

import time

from finding import CONTROL, conclude
from levels_rig import NEW, site

with site("--flush-interval", "2s", binary=NEW) as plant:
    plant.save("plant", "t,id=a v=0i 0\nt,id=a,msg=x v=1i 1")
    before = plant.moment()
    plant.must("POST", "/api/v3/delete", {"db": "plant", "table": "t", "tags": {"msg": True}, "now": True})
    plant.must("POST", "/api/v3/restore", {"db": "plant", "at": before, "as": "copy"})
    if CONTROL:
        plant.save("copy", "t,id=a v=2i 2")
    plant.must("POST", "/api/upgrade/lower?to=0.8.1")
    began, moment, number = time.monotonic(), None, 0
    while plant.lowering() and "last reel with rows" not in plant.said() and time.monotonic() < began + 900:
        number += 1
        plant.save("other", f"t v={number}i {number}")
        if not moment and time.monotonic() > began + 30:
            moment = plant.moment()
        time.sleep(1)
    time.sleep(3)
    status, reply = plant.call("POST", "/api/v3/restore", {"db": "other", "at": moment or plant.moment(), "as": "mended"})
    left = plant.lowering()
conclude(status != 200 or bool(left), f"the restore to {moment} got {status} {reply}, and the lowering has left: {left and left['summary']}")
