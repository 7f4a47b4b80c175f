"""During an undelete, a query node answers without the rows that an earlier query at another node has shown.

Kind: wrong
Promise: W6, "What one query has shown, every later query shows" (docs/start/guarantees.md); H15, a follower answers as freshly as the owner (crates/gather/README.md);
    "queries see each shard's as it finishes" (docs/use/past.md)
Takes: plain use
Shows: always. The store holds one put for some seconds, as the rewriting of a large table would take
Trigger: A query node follows a shard. A delete is taken back. The owner shows the rows again, and the query node is asked after that, before the undelete
    is answered. The control waits for that answer.
Cause: The owner shows the rows once its manifest lists them (crates/shard/src/past/graft.rs, `carry_out`). A follower must read that manifest only after
    the graft's end (crates/shard/src/scan/run.rs, `purged_for`), which waits until every shard of the database has also flushed and rewritten
    (crates/shard/src/purge.rs).
Siblings: any follower, so one ordinary node can show the rows and then lack them, if its next scan is heavy or the shard is hot.
"""

import threading
import time

from cluster import up, wait_for
from finding import CONTROL, conclude
from network import call, column, read, save
from proxy import Request, minio

with minio() as gateway, up("--nodes", "1", "--query-nodes", "1", *gateway.flags, "--", "--memory", "512MiB", "--flush-interval", "10m") as cluster:
    owner, follower = cluster.nodes[0], next(it for it in cluster.processes if it.entry["role"] == "query")
    is_listed, is_quick = threading.Event(), threading.Event()

    def rule(request: Request) -> bytes:
        if request.method == "PUT" and request.key.startswith("shard/"):
            if is_listed.is_set():
                is_quick.wait(8)
            elif request.key.endswith("/manifest"):
                is_listed.set()
        return request.forward()

    def shown(node) -> list[str]:
        rows = read(cluster, node, "plant", "SELECT id FROM t ORDER BY id")
        assert rows is not None
        return column(rows, "id")

    save(cluster, owner, "plant", "t,id=a v=1i 1\nt,id=b v=1i 1")
    time.sleep(2)
    status, text = call(cluster, owner, "POST", "/api/v3/delete", {"db": "plant", "table": "t", "tags": {"id": "a"}})
    assert status == 200 and shown(owner) == shown(follower) == ["b"], text
    gateway.rule = rule
    undelete = threading.Thread(target=call, args=(cluster, owner, "POST", "/api/v3/undelete", {"db": "plant", "table": "t"}, 60))
    undelete.start()
    wait_for("the owner to show the rows", lambda: shown(owner) == ["a", "b"])
    if CONTROL:
        is_quick.set()
        undelete.join()
    time.sleep(2)
    later = shown(follower)
    is_quick.set()
    undelete.join()
    conclude(later != ["a", "b"], f"the owner has shown the series a and b, and 2 s later the query node shows {later}")
