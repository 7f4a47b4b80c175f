"""An old primary that was restored from its backup cannot `rejoin`, and at its next start it forgets that it is superseded and takes writes again.

Kind: wrong
Promise: docs/operate/standby.md: once a site hears of the promotion "writes get 503", and `rejoin` "hands over a superseded site's stranded rows, and makes it
    a standby"
Takes: an ordinary fault: the primary's store is lost, and its last backup has rows that the standby lacks
Shows: always. 0.8.0 has it too
Trigger: The primary is cut off, saves a row, is backed up and dies, and the standby is promoted. The backup is restored to a new store, the old node starts
    there, and `rejoin` is run. It merges the row and fails with "site/head is missing". The node, which now says `superseded`, is restarted. In the control
    it starts on its own store.
Cause: A backup leaves `site/` out, and `Site::rejoin` in crates/standby/src/orders.rs only updates a head, where `offer` and `hand_over` found one.
    `Primary::start` in primary/mod.rs commits `Detach` at every start of a restored bucket without a head, which also ends a closure that came later.
Siblings: A primary that is moved to another store while it is cut off never hears of the promotion, and its `rejoin` fails alike.
"""

import time
from pathlib import Path

from cluster import wait_for
from finding import CONTROL, conclude
from proxy import minio
from rig import attempt, column, link_cut, need, pair, taker_of
from rigs import rig_of

buckets = rig_of("backup")

with minio() as gateway, pair() as (east, west), buckets.folder() as place:
    east.save("plant", "t v=1i 1")
    west.catch_up()
    (node,) = east.nodes
    with link_cut(east, west):
        time.sleep(1)
        east.save("plant", "t v=2i 2")
        east.must("backup", str(place))
        east.kill(node)
        west.must("standby", "promote")
    if not CONTROL:
        new, argv = buckets.new_bucket(gateway), node.entry["argv"]
        need(buckets.tool("restore", place, *new.flags()).returncode == 0, "a restore")
        argv[argv.index("--store") + 1], argv[argv.index("--store-bucket") + 1] = new.url, new.name
        node.entry["env"] |= {"WINDLASS_STORE_ACCESS_KEY": new.access_key, "WINDLASS_STORE_SECRET_KEY": new.secret_key}
        # A cut may have followed the backup. The manual's step lets the node do without it.
        Path(node.entry["dir"], "last-entry").unlink(missing_ok=True)
    east.revive()
    wait_for("the old site", lambda: bool(east.standing()))
    said = attempt(east, 30, "standby", "rejoin", "--of", west.url)
    need(column(west, "plant", "t") == [1, 2], f"the stranded row to be merged: {said}")
    role = east.standing().get("role")
    east.kill(node)
    east.revive()
    wait_for("the old site", lambda: bool(east.standing()))
    takes_writes = taker_of("plant", "t v=3i 3", east, seconds=5) is east
conclude(role != "standby" or takes_writes, f"`rejoin` says {said!r}, and the site is {role}. After a restart it takes writes: {takes_writes}")
