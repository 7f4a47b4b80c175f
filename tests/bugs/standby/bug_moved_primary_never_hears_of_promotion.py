"""A primary that has moved to another store never learns that its standby was promoted meanwhile, so both sites take writes for good.

Kind: wrong
Promise: docs/operate/standby.md: a primary "asks its standby twice a second and at each start", and is then superseded; docs/operate/losing-a-site.md, step 5
Takes: the documented move, and a promotion while the primary's nodes are stopped for it
Shows: always. 0.8.0 has it too
Trigger: The steps of docs/operate/backup.md, "Moving to another store". The standby is promoted after step 2. In the control the nodes return on their old store.
Cause: `Primary::start` in crates/standby/src/primary/mod.rs makes every restored bucket forget its standbys, as a copy must. A move's is no copy, and
    a promoted site never enrols again.
Siblings: its rows reach the new primary only if somebody runs `rejoin` within the undo window. By reading, a superseded site that moves takes writes again.
"""

import time

from finding import CONTROL, conclude
from rig import need, pair, site
from rigs import rig_of

backup = rig_of("backup")

with pair("--grace", "0s") as (east, west), site("--memory", "512MiB", number=2, nodes=1) as spare:
    # The third site only lends its store.
    spare.kill(*spare.nodes)
    new, place, (node,) = backup.main_bucket(spare), str(east.folder / "move"), east.nodes
    new.delete(*new.keys())
    east.save("plant", "t v=1i 1")
    west.catch_up()
    if not CONTROL:
        east.must("backup", place)
        east.must("restore", place, "--prepare", *new.flags())
    node.stop()
    west.must("standby", "promote")
    west.save("plant", "t v=2i 2")
    if not CONTROL:
        east.must("backup", place)
        east.must("restore", place, *new.flags())
        node.entry["argv"][node.entry["argv"].index("--store") + 1] = new.url
        node.entry["env"].update(WINDLASS_STORE_ACCESS_KEY=new.access_key, WINDLASS_STORE_SECRET_KEY=new.secret_key)
    east.revive()
    deadline = time.monotonic() + 15
    while (role := east.standing().get("role")) != "superseded" and time.monotonic() < deadline:
        time.sleep(0.5)
    need(role, "the node to start")
    statuses = [it.write("plant", "t v=3i 3") for it in (east, west)]
conclude(statuses[0] == 204, f"the old primary's role is {role}, and writes at the two sites get {statuses}")
