"""A flipped bit in the manifest of a shard that was split long ago makes every backup fail, while `verify` and `repair` call the bucket sound.

Kind: outage
Promise: O1, O4
Takes: damaged object
Shows: always
Trigger: a shard splits, and its children store manifests of their own. Its sealed manifest, which stays until the database is dropped, then rots.
    In the control it stays intact.
Expected: as in 0.5.0, the backup succeeds, since nothing needs that object. Or else `repair --backup` puts the backup's intact copy back.
Got: status 1, "shard/1/1/manifest: the object is damaged ... Repair the bucket and run this again". No repair looks at it, so the last backup stays in
    force for good. One in a new place has a gap, so its restore leaves the bucket closed.
Cause: crates/backup/src/contents.rs:82-83. Only a segment or a WAL object that cannot be copied is asked whether it is needed. Any other is a gap.
Siblings: likely the manifest of a shard that was merged, and an entry that keeps its own key although it is packed.
"""

import time

from cluster import wait_for
from finding import CONTROL, conclude
from network import save
from rig import START, ask, command, flush, folder, main_bucket, must, need, small

with small("--grace", "0s", "--threads", "2", "--split-above", "1000", "--balance-interval", "1s", nodes=2) as cluster, folder() as place:
    bucket = main_bucket(cluster)
    for batch in range(300):
        save(cluster, cluster.nodes[0], "plant", "\n".join(f"t,id=d{n % 500} v=1 {START + batch * 20 + n // 500}" for n in range(10_000)))
        time.sleep(0.1)
        if len(ask(cluster, "plant", "SELECT * FROM system.shards") or []) > 1:
            break
    flush(cluster)
    wait_for("the children's manifests", lambda: len(bucket.manifests()) > 2)
    time.sleep(3)
    must(cluster, "backup", place)
    need("shard/1/1/manifest" in bucket.manifests(), "the parent's manifest")
    if not CONTROL:
        bucket.flip("shard/1/1/manifest")
    must(cluster, "repair", "--backup", place)
    status = command(cluster, "backup", place).returncode
conclude(status != 0, f"the backup of a bucket that repair calls sound exited with {status}")
