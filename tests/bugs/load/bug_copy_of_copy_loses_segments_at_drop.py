"""A restore of a restored database succeeds, but can never be read, if its source is dropped with `--now` while it runs.

Kind: loss
Promise: PA5, the copy "outlives the source's compaction, retention and final drop", and PA16, "A segment stays while a restored database, or its past,
    lists it" (docs/use/past.md)
Takes: a rare combination: the janitor's pass falls between the drop and the end of a slow restore
Shows: always
Trigger: `first` is a copy of `plant`, which has been dropped. `first` is restored as `second`, and is dropped once the graft is committed, while the store
    is slow to give its list. A short undo window makes the janitor pass every 2 s. The control drops `first` after the answer.
Cause: The janitor spares a dropped database's folder only for grafts whose source is that database (crates/shard/src/past/janitor.rs, `may_be_grafting`).
    The segments lie in the folder of `plant`. `first` no longer holds them, and `second` does not list them yet (crates/shard/src/past/loans.rs, `needed`).
Siblings: by reading, `plant` need not be dropped, if it has compacted those segments over an undo window ago.
"""

import threading
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime

from cluster import up
from finding import CONTROL, conclude
from network import call, query_path, save
from proxy import Request, minio

FLAGS = "--memory", "512MiB", "--undo-window", "32s", "--flush-interval", "4s", "--grace", "0s"

with minio() as gateway, up("--nodes", "1", *gateway.flags, "--", *FLAGS) as cluster, ThreadPoolExecutor() as pool:
    node, is_slow, is_quick = cluster.nodes[0], threading.Event(), threading.Event()

    def rule(request: Request) -> bytes:
        if request.method == "GET" and "/parts/" in request.key:
            is_slow.set()
            is_quick.wait(10)
        return request.forward()

    def must(method: str, path: str, body: dict | None = None) -> None:
        status, text = call(cluster, node, method, path, body, 60)
        assert status == 200, (path, status, text)

    def restore(source: str, name: str) -> None:
        time.sleep(2)
        must("POST", "/api/v3/restore", {"db": source, "at": datetime.now(UTC).isoformat(), "as": name})

    save(cluster, node, "plant", "t,id=a v=1i 1")
    must("POST", "/api/node/flush")
    restore("plant", "first")
    must("DELETE", "/api/v3/configure/database?db=plant&now=true")
    gateway.rule = rule
    second = pool.submit(restore, "first", "second")
    assert is_slow.wait(20), "the graft did not begin"
    if CONTROL:
        is_quick.set()
        second.result()
    must("DELETE", "/api/v3/configure/database?db=first&now=true")
    time.sleep(6)
    is_quick.set()
    second.result()
    status, text = call(cluster, node, "GET", query_path("second", "SELECT id FROM t"), seconds=40)
    conclude((status, '"a"' in text) != (200, True), f"the restore got 200, and a query of its database gets {status} {text[:200]}")
