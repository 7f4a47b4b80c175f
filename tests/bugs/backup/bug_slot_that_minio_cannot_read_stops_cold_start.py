"""One flipped bit on MinIO's disk, in a stream's last slot, keeps every node from starting, though all its rows have been flushed.

Kind: outage
Promise: O9, W7
Takes: rare faults
Shows: always
Trigger: All rows are flushed, and both nodes are killed. A bit of the last slot is flipped on MinIO's disk, so that MinIO answers its gets with
    an error. The nodes are started. The control flips nothing.
Expected: As on release 0.5.0, the nodes are ready within seconds, and the database takes writes and answers.
Got: No node joins: "cannot join yet: the blob store is unavailable".
Cause: crates/stream/src/witness.rs:30 passes over a slot with wrong bytes, but fails the join if the store will not give one.
Siblings: crates/stream/src/succession.rs:120 does the same for the last nine slots before a seal. With the last but one unreadable, the stream is
    never taken over, and all its writes get 503; on 0.5.0 they got 204.
"""

import time

from finding import CONTROL, conclude
from network import write
from proxy import minio
from rig import count, flush, kill, new_bucket, put_rows, rot, small

PATIENCE = 40

with minio() as gateway, small(store=(bucket := new_bucket(gateway)), nodes=2) as cluster:
    for at in range(5):
        put_rows(cluster, "plant", at, 1)
    flush(cluster)
    kill(cluster)
    for key in bucket.slots()[-1:] * (not CONTROL):
        body = bucket.get(key)
        rot(gateway.data / bucket.name / key, body[len(body) // 2 :][:24])
    for node in cluster.nodes:
        node.start()
    deadline = time.monotonic() + PATIENCE
    while not (ready := all(node.ready() for node in cluster.nodes)) and time.monotonic() < deadline:
        time.sleep(0.2)
    rows, status = count(cluster, "plant"), write(cluster, cluster.nodes[0], "plant", "t v=5i 5")
conclude(rows != 5, f"the nodes are {'ready' if ready else 'not ready'}, a query shows {rows} of 5 rows, and a write gets {status}")
