"""No backup finishes while the store cannot read `cluster/time`, which a backup does not need.

Kind: outage
Promise: O1; docs/operate/backup.md: a backup copies all that is intact
Takes: an ordinary fault: one bit rots on MinIO's disk
Shows: always. 0.8.0 does not have it
Trigger: The node stops, and a backup is taken. That object then rots, so that MinIO refuses to give it. In the control it is given with a wrong bit.
Cause: `terms` in crates/backup/src/take.rs reads the cluster's time before the index is committed, also where no dates are kept, and passes its error on.
Siblings: `--accept-loss` does not help. By reading, `Search::for_slots` of `repair` has the same read.
"""

from cluster import wait_for
from finding import CONTROL, conclude
from proxy import minio
from rig import base, command, folder, must, new_bucket, put_rows, said, small, stop

KEY = "cluster/time"

with minio() as gateway, folder() as place:
    bucket = new_bucket(gateway)
    with small("--grace", "0s", store=bucket) as cluster:
        put_rows(cluster, "plant", 0, 100)
        wait_for("the cluster's time", lambda: KEY in bucket.keys("cluster/"))
        stop(cluster)
        must(cluster, "backup", place)
        if CONTROL:
            bucket.flip(KEY)
        else:
            base.rot(gateway.data / bucket.name, bucket.get(KEY)[26:50])
        done = command(cluster, "backup", place)
conclude(done.returncode != 0, f"the backup says: {said(done)}")
