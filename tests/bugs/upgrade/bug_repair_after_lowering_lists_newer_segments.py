"""After a lowering, a rebuilt manifest lists segments of format 3 again, and nodes of 0.7.0 are given them at level 67.

Kind: other
Promise: P3, and "No node writes anything above the committed level" (docs/upgrading.md)
Takes: a lost manifest, soon after a way back
Shows: always
Trigger: rows are flushed at level 83. The level is lowered, and the node is killed before it has deleted the segments that it has rewritten. The manifest
    is lost, and `repair --accept-loss` rebuilds it. In the control the rows are written after the lowering.
Expected: the shard needs no more than level 67.
Got: "the shards need feature level 78", and 80 if the database was cut by a tag. The answers are right, but only because 0.7.0 has a reader for the
    unfinished formats of its day.
Cause: crates/shard/src/audit/rebuild.rs. `find_parts` lists every segment in the lineage's folders, and `rebuild` every part of a backup's manifests, whatever
    level they need. Only an owner of 0.8.0 rewrites them.
Siblings: `repair --backup` puts back an ancestor's manifest from before the lowering.
"""

import os
from pathlib import Path

from finding import CONTROL, conclude
from rigs import rig_of

rig = rig_of("backup")


def fill() -> None:
    rig.put_rows(cluster, "plant", 0, 100)
    rig.flush(cluster)
    # What an earlier run wrote is kept for a while after its rewrite.
    node.restart()


with rig.small("--grace", "0s") as cluster:
    (node,), bucket = cluster.nodes, rig.main_bucket(cluster)
    if not CONTROL:
        fill()
    rig.must(cluster, "upgrade", "lower", "--to", "0.7.0")
    if CONTROL:
        fill()
    rig.kill(cluster)
    rig.need("need feature level" not in rig.must(cluster, "verify"), "the lowering leaves nothing newer")
    bucket.delete(*bucket.manifests())
    rig.must(cluster, "repair", "--accept-loss")
    node.start(Path(os.environ["WINDLASS_0_7_BINARY"]))
    rig.need(rig.count(cluster, "plant", seconds=60) == 100, "0.7.0 serves the rows")
    formats = sorted({row["format"] for row in rig.ask(cluster, "plant", "SELECT format FROM system.segments")})

conclude(formats != [2], f"0.7.0 serves segments of the formats {formats} at level 67")
