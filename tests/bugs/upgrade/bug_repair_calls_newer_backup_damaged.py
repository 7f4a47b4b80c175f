"""After a way back, the `repair` of 0.7.0 calls a sound backup from the higher level damaged, and gives up rows that it holds.

Kind: loss
Promise: "What has a good copy is mended from it", and "Only what is known to be gone or damaged is given up" (docs/operate/damage.md)
Takes: a lost segment, and an operator's slip: docs/operate/going-back.md says that such a backup needs the newer binary
Shows: always
Trigger: a backup at level 83 has 100 rows in a segment and 100 in slots. The level is lowered, 0.7.0 takes over, and the segments are lost. That release runs
    `repair --backup --accept-loss`, and this build then runs it again. In the control only this build runs it.
Expected: "run a newer release", as from its `verify --backup`, with nothing changed. Then all 200 rows.
Got: "the backup's catalog is damaged, so the rows of its streams are left out", status 0, and 100 rows. The second repair finds nothing to mend.
    `restore --db` by the newer binary still has the rest, until the next backup into that place.
Cause: crates/shard/src/audit/unflushed.rs (`settled`) takes a catalog that it cannot open for a damaged one, also when its level is the reason. 0.8.0 has the same code.
"""

from cluster import previous, previous_version, product
from finding import CONTROL, conclude
from rigs import rig_of

rig, LAST = rig_of("backup"), previous()

with rig.small("--grace", "0s") as cluster, rig.folder() as place:
    (node,), bucket = cluster.nodes, rig.main_bucket(cluster)
    rig.put_rows(cluster, "plant", 0, 100)
    rig.flush(cluster)
    rig.put_rows(cluster, "plant", 100, 100)
    rig.must(cluster, "backup", place)
    rig.must(cluster, "upgrade", "lower", "--to", previous_version())
    node.restart(LAST)
    rig.need(rig.count(cluster, "plant", seconds=60) == 200, "the rows after the way back")
    rig.stop(cluster)
    bucket.delete(*bucket.segments())
    for cluster.binary in [LAST] * (not CONTROL) + [product()]:
        rig.command(cluster, "repair", "--backup", place, "--accept-loss")
    node.wipe()
    node.start(LAST)
    rows = rig.count(cluster, "plant", seconds=60)
    rig.need(rows is not None, "the shard serves")

conclude(rows != 200, f"{rows} of the backup's 200 rows are back")
