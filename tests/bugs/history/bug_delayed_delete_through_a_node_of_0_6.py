"""In a roll from 0.6.0, a delete that a node of that release has answered with 504 can still erase a row that is acknowledged afterwards.

Kind: loss
Promise: P1, which docs/guarantees.md limits to nodes of 0.7.0 or later for late changes
Takes: an ordinary fault during a roll from 0.6.0
Shows: always
Trigger: One of three nodes still runs 0.6.0, and is sent a delete. The store holds the catalog's entries until that has got 504, and the corrected row its 204.
    The control sends the delete to a node of this release.
Cause: Release 0.6.0 asks for a deletion in one entry, with no announcement before it.
Siblings: bug_delayed_delete.py, on one release.
"""

import os
import threading
import time
from pathlib import Path

from cluster import product, up
from finding import CONTROL, conclude
from network import besides, call, column, coordinator, read, save
from proxy import minio

DELETE = "POST", "/api/v3/delete", {"db": "plant", "table": "t", "tags": {"s": "a"}}

with minio() as proxy, up("--nodes", "3", *proxy.flags, binary=Path(os.environ["WINDLASS_0_6_BINARY"])) as cluster:
    old, released = besides(cluster, coordinator(cluster)), threading.Event()
    for node in cluster.nodes:
        if node is not old:
            node.restart(product())
    new = besides(cluster, old)
    save(cluster, new, "plant", "t,s=a v=1i 1")
    time.sleep(5)
    save(cluster, new, "plant", "t,s=a v=1i 1")

    def hold(request):
        if request.method == "PUT" and request.key.startswith("catalog/log/"):
            released.wait(15)
        return request.forward()

    proxy.rule = hold
    status = call(cluster, new if CONTROL else old, *DELETE)[0]
    assert status == 504, status
    save(cluster, new, "plant", "t,s=a v=2i 1")
    released.set()
    time.sleep(4)
    shown = column(read(cluster, new, "plant", "SELECT v FROM t"), "v")
conclude(shown != [2], f"the delete got 504, and then v=2 was acknowledged; {shown} is shown")
