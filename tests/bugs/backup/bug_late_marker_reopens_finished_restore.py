"""One put of a restore that arrives late marks the bucket as unfinished after nodes have served on it, and the remedy that they print erases all newer rows.

Kind: loss
Promise: B1, O5, O7
Takes: ordinary fault
Shows: always
Trigger: the network holds up the restore's first put of `catalog/log/restoring`. The restore sends it again, finishes and exits with 0. A node
    starts on the bucket and acknowledges 100 more rows, and then the held put arrives. At its next restart the node exits with "a restore into it
    has not finished; run `windlass restore` again", and the operator does that. In the control the held put is dropped.
Expected: the node restarts, or the second restore refuses a bucket that a cluster has used. All 200 rows are there.
Got: the second restore deletes what the backup lacks and exits with 0. A node on an empty folder then shows 100 of 200 acknowledged rows.
Cause: crates/backup/src/restore.rs:40-48 and 66-68. The marker is put with no condition, and a bucket that holds it is taken for one that "has never
    been served", so catalog entries past the backup's last are deleted as stale.
Siblings: `restore --prepare` with the running cluster's own bucket as its target puts the marker there too, if the heartbeat has not changed since
    the backup, and its next run deletes the newer segments (seen once). By the code, so does a `--prepare` that is overtaken by the final restore.
"""

import threading

from cluster import wait_for
from finding import CONTROL, conclude
from proxy import Request, minio
from rig import Bucket, count, flush, folder, must, need, new_bucket, put_rows, small, start_on_empty_folders, stop, tool

with minio() as gateway, folder() as place:
    with small() as original:
        put_rows(original, "plant", 0, 100)
        must(original, "backup", place)

    bucket, held, over = new_bucket(gateway), [], threading.Event()

    def hold_first_marker(request: Request) -> bytes:
        if request.method == "PUT" and request.target.endswith("/restoring") and not held:
            held.append(request)
            over.wait(120)
            raise ConnectionError("the sender has given up")
        return request.forward()

    gateway.rule = hold_first_marker
    through_proxy = Bucket(gateway.url, bucket.access_key, bucket.secret_key, bucket.name)
    need(tool("restore", place, *through_proxy.flags()).returncode == 0, "the restore")
    over.set()

    with small(store=bucket) as cluster:
        node = cluster.nodes[0]
        put_rows(cluster, "plant", 100, 100)
        flush(cluster)
        need(count(cluster, "plant", seconds=30) == 200, "the restored cluster serves")
        if held and not CONTROL:
            held[0].forward()
        stop(cluster)
        node.start()
        wait_for("the node to serve or exit", lambda: node.ready() or not node.alive())
        if not node.alive():
            with open(node.entry["log"]) as log:
                complaint = log.read().strip().rsplit("\n", 1)[-1]
            print(complaint)
            need("run `windlass restore` again" in complaint, "the node says what to do")
            if tool("restore", place, *bucket.flags()).returncode:
                conclude(True, "no node starts, and the restore that they ask for is refused")
            start_on_empty_folders(cluster)
        rows = count(cluster, "plant", seconds=30)
conclude(rows != 200, f"the cluster shows {rows} of 200 acknowledged rows")
