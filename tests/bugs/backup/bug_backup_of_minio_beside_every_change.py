"""At the level of pins, a backup of S3 or MinIO is whole although the bucket changes before each of its listings.

Kind: outage
Promise: O1
Takes: plain use
Shows: always, since the proxy picks the moments
Trigger: Before each listing of the shards, the WAL or the log, rows are written, flushed and compacted, and a database is made. Every fifth time
    a node is restarted too. In the control rows are only written.
Expected: "A backup is taken while the cluster runs. It holds every point that was acknowledged before it began."
Got: Without a pin, no look counts.
Cause: crates/backup/src/look.rs:101. A look counts only if the entries that came during it say nothing of what is flushed, gone or new.
"""

import re
import signal
import threading

from cluster import wait_for
from finding import CONTROL, conclude
from proxy import BUCKET, Request, minio
from rig import Bucket, call, count, folder, need, new_bucket, put_rows, said, small, tool

# After this many changes the backup is let finish, and has failed.
MOST = 40

with minio() as gateway, folder() as place:
    with small("--flush-interval", "200ms", nodes=2, store=Bucket(gateway.direct_url, gateway.access_key, gateway.secret_key, BUCKET)) as cluster:
        changes, alone = [], threading.Lock()
        put_rows(cluster, "plant", 0, 10)

        def rule(request: Request) -> bytes:
            if re.search(r"prefix=(shard/|wal/|catalog/log/)(&|$)", request.target.replace("%2F", "/")) and len(changes) < MOST:
                with alone:
                    put_rows(cluster, "plant", 10 + len(changes), 1)
                    if not CONTROL:
                        put_rows(cluster, f"new{len(changes)}", 0, 1)
                        for node in cluster.nodes:
                            call(cluster, node, "POST", "/api/node/compact", "", 60)
                        if len(changes) % 5 == 4:
                            node = cluster.nodes[len(changes) % 2]
                            node.stop(signal.SIGINT)
                            node.start()
                            wait_for("the node", node.ready)
                    changes.append(request.target)
            return request.forward()

        gateway.rule = rule
        backup = tool("backup", place / "backup", *gateway.flags)
        gateway.rule = Request.forward
        need(changes, "the backup lists the bucket")
    if backup.returncode != 0 or len(changes) >= MOST:
        conclude(True, f"after {len(changes)} changes the backup exits with {backup.returncode}: {said(backup)[-300:]}")
    verified, copy = tool("verify", "--backup", place / "backup", *gateway.flags).returncode, new_bucket(gateway)
    need(tool("restore", place / "backup", *copy.flags()).returncode == 0, "a restore")
    with small(store=copy) as restored:
        rows = count(restored, "plant", seconds=30)
        put_rows(restored, "plant", 1000, 1)
        later = count(restored, "plant", seconds=30)
conclude(
    verified != 0 or rows is None or rows < 10 or later != rows + 1,
    f"beside {len(changes)} changes, verify exits with {verified}; the copy has {rows} rows, and {later} after one more",
)
