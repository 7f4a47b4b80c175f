"""A running node does not notice that its bucket was put back by some seconds, and acknowledges writes that a crash then makes unreadable.

Kind: loss
Promise: W10, B1, O10 (journal/catalog-repair.md: "One that is put back by none always passed")
Takes: rare faults
Shows: always
Trigger: Ten rows are acknowledged, with no change to the catalog. The objects that were put since before them are removed from MinIO, as by
    a fail-over to a replica that lags. After 12 s another row is written. The node is killed and started. The control removes nothing.
Expected: The node acknowledges nothing more and says why; or it puts the slots again, which it still has in memory.
Got: 204. After the crash every query of the table gets 500 for a missing slot, so no row can be read, the last one included.
Cause: crates/log/src/tail/read.rs:75 reads only the catalog's newest entry to learn that the bucket is still the same. A writer never looks at the slots that it
    has put (crates/stream/src/writer/append.rs:269), so the only good copy ends with the process unless a flush comes first.
Siblings: A bucket that is put back by one entry passes for damage, and the entry is put again.
"""

import shutil
import signal
import time

from cluster import up
from finding import CONTROL, conclude
from network import save, write
from proxy import BUCKET, Request, minio
from rig import ask, need, start_all, stop_all

with minio() as gateway, up("--nodes", "1", *gateway.flags) as cluster:
    node, keys = cluster.nodes[0], set()

    def note(request: Request) -> bytes:
        if request.method == "PUT" and not request.key.startswith("cluster/"):
            keys.add(request.key)
        return request.forward()

    save(cluster, node, "plant", "t v=0i 0")
    time.sleep(7)
    gateway.rule = note
    for at in range(1, 11):
        save(cluster, node, "plant", f"t v={at}i {at}")
    gateway.rule = Request.forward
    need(keys, "the rows were in no object")
    for key in [] if CONTROL else keys:
        shutil.rmtree(gateway.data / BUCKET / key)
    time.sleep(12)
    status = write(cluster, node, "plant", "t v=11i 11")
    stop_all(cluster, signal.SIGKILL)
    start_all(cluster)
    answer = ask(cluster, node, "plant", "SELECT count(v) AS v FROM t", 10)
conclude(
    status == 204 and answer != (200, [{"v": 12}]),
    f"12 s after the bucket was put back a write got {status}; after a crash the count of 12 rows gives {answer}",
)
