"""One InfluxQL `DELETE` that matches thousands of series freezes the coordinator and then its successor for seconds, and gets healthy nodes evicted.

Kind: outage
Promise: W9, P5, E3
Takes: plain use
Shows: always
Trigger: Three nodes with default settings. 19 measurements have 1,000 devices each, and `DELETE WHERE id =~ /device/` matches them all, which is
    within the documented limits. It is sent to a node that is not the coordinator. The control erases the same rows by time.
Expected: The nodes go on answering, as they do on 0.5.0, which committed the filters one by one.
Got: Two nodes do not answer `/health` for 6 to 8 s, and are often evicted. The statement sometimes gets 504.
Cause: crates/influxql/src/erase/mod.rs puts up to 20,000 `DeleteRows` in one intent. `delete_rows` (crates/catalog/src/draft/rules.rs:106) still
    holds the database while it writes, so each record copies the table's whole list of deletions, and the coordinator serves nothing meanwhile.
    The draft begins again for each table that it has not loaded (`Verdict::Needs`, crates/log/src/coordinator.rs:237).
    It is taken for dead, and its successor is sent the same intent.
Note: The times are those of a dev build.
"""

import threading
import time
from pathlib import Path

from cluster import http, up
from finding import CONTROL, conclude
from rig import Rig, need

LONGEST_SILENCE = 3

with up("--nodes", "3", "--store-nodes", "1") as cluster:
    it, done, waits = Rig(cluster), threading.Event(), []
    it.node = next(at for at, node in enumerate(cluster.nodes) if node.entry["name"] != cluster.status()["coordinator"])
    for table in range(19):
        it.write("plant", [f"t{table},id=device{id} kw=1 1" for id in range(1000)])

    def watch(url: str) -> None:
        while not done.wait(0.05):
            began = time.monotonic()
            http(f"{url}/health", seconds=60)
            waits.append(time.monotonic() - began)

    watchers = [threading.Thread(target=watch, args=(node.url,), daemon=True) for node in cluster.nodes]
    for watcher in watchers:
        watcher.start()
    status, _ = it.call("POST", "/query", {"db": "plant", "q": "DELETE WHERE " + ("time < 2" if CONTROL else "id =~ /device/")})
    need(status in (0, 200, 504), f"the statement got {status}")
    time.sleep(3)
    done.set()
    for watcher in watchers:
        watcher.join()
    evictions = sum(Path(node.entry["log"]).read_text().count("evicting a node") for node in cluster.nodes)

conclude(max(waits) > LONGEST_SILENCE, f"the statement got {status}; /health took up to {max(waits):.1f} s, and {evictions} nodes were evicted")
