"""The nodes of a primary that began as a standby exit on a bucket that `restore` has filled, for the `--standby-of` that they were told to keep.

Kind: outage
Promise: SB1, `--standby-of` "counts only for an empty bucket, so leave it in place whatever the site becomes"; O7, the documented move to another store
Takes: plain use
Shows: 3 of 3
Trigger: After a switch, the new primary is stopped, backed up, restored into an empty bucket and started as it was. The control takes the setting away.
Cause: A backup leaves out `site/head` (crates/backup/src/lib.rs:173). Without a head, `stand_by` (crates/standby/src/site.rs:107) goes on to found a standby,
    and `found` (site.rs:199) refuses a bucket that has a catalog, even one with a restore's note.
Siblings: Every restore of such a site, also after a disaster. The message names the way out.
"""

from cluster import wait_for
from finding import CONTROL, conclude
from rig import column, last_words, pair
from rigs import rig_of

with pair() as (east, west):
    place, node, bucket = str(west.folder / "backup"), west.nodes[0], rig_of("backup").main_bucket(west)
    east.save("plant", "t v=1i 1")
    west.catch_up()
    west.must("standby", "switch")
    west.save("plant", "t v=2i 2")
    node.stop()
    west.must("backup", place)
    bucket.delete(*bucket.keys())
    west.must("restore", place)
    if CONTROL:
        del node.entry["env"]["WINDLASS_STANDBY_OF"]
    west.revive()
    wait_for("the node to be ready or to exit", lambda: node.ready() or not node.alive())
    if not node.alive():
        conclude(True, f"the node has exited: {last_words(west)}")
    found = column(west, "plant", "t")
    conclude(found != [1, 2], f"the moved primary has {found}")
