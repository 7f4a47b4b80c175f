"""One flipped bit on MinIO's disk, in the catalog's newest entry or in a pack of its checkpoint, is never repaired, and stops every request or every cold table.

Kind: outage
Promise: O14, O9, W7
Takes: rare faults
Shows: always
Trigger: Two nodes run on MinIO. (1) A bit of the newest entry is flipped on MinIO's disk. (2) In a second cluster, the same for the checkpoint's pack,
    and one node is restarted. The control stores the same objects again through the S3 interface with one bit changed, which the nodes do repair.
Expected: "No damage to a catalog object stops a running node": a node puts the entry back, and the coordinator writes a new checkpoint.
Got: (1) After 30 s every write still gets 503 and no query is answered. (2) The same on the restarted node. The control serves again within seconds.
Cause: crates/blob/src/s3/response.rs:127 knows only the bundled store's word for a damaged object. MinIO checks its own sums, so rot never arrives as wrong
    bytes but as an error, which is likely taken for a wish for fewer requests (line 113). crates/log/src/tail/read.rs:79 and crates/log/src/checkpoint/root.rs:22 then pass it on as an outage.
Siblings: Likely the checkpoint's root. backup/bug_repair_stops_at_object_that_minio_cannot_read.py is the same reading of the answer, in `verify` and `repair`.
"""

import time

from cluster import up
from finding import CONTROL, conclude
from network import write
from proxy import BUCKET, minio
from rig import LOG, PACKS, ask, bucket_behind, grow, put, rot, until, within

PATIENCE = 30


def serves_again(damaged: str) -> tuple[bool, str]:
    with minio() as gateway, up("--nodes", "2", *gateway.flags) as cluster:
        bucket, (first, second) = bucket_behind(gateway), cluster.nodes
        put(cluster, first, "plant", "t v=1i 1")
        if damaged == PACKS:
            grow(cluster, first, 135)
            until("a checkpoint", lambda: bucket.keys(PACKS))
        time.sleep(2)
        key = bucket.keys(damaged)[-1]
        body = bucket.get(key)
        if CONTROL:
            bucket.flip(key)
        else:
            rot(gateway.data / BUCKET / key, body[len(body) // 2 :][:24])
        if damaged == PACKS:
            second.stop()
            second.wipe()
            second.start()
            within(10, second.ready)
        last: list[object] = []

        def serves() -> bool:
            last[:] = write(cluster, second, "plant", "t v=1i 1"), ask(cluster, second, "plant", "SELECT v FROM t", 5)
            return last == [204, (200, [{"v": 1}])]

        served = within(PATIENCE, serves)
        print(key, last)
        return served, f"{damaged} {'served' if served else f'a write still gets {last[0]} after {PATIENCE} s'}"


outcomes = [serves_again(damaged) for damaged in (LOG, PACKS)]
conclude(not all(served for served, _ in outcomes), "; ".join(text for _, text in outcomes))
