"""`DELETE WHERE time < …` in a database of 3,000 measurements freezes the coordinator for half a minute, and gets healthy nodes evicted.

Kind: outage
Promise: W9, P5, E3
Takes: plain use
Shows: always
Trigger: Three nodes with default settings. A node that is not the coordinator gets the statement. The control names one measurement.
Expected: The nodes go on answering, as they do on 0.5.0, which committed the tables one by one.
Got: The coordinator does not answer `/health` for over 20 s, and two of the three nodes are often evicted.
Cause: crates/influxql/src/erase/mod.rs puts all the tables in one intent. Its draft stops at the first table that the coordinator has not loaded
    (`Verdict::Needs`, crates/log/src/coordinator.rs:237) and then begins again, so the work grows with the square of the tables.
Siblings: `DROP SERIES FROM /./`, and erasing/large_delete_stalls_nodes.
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
    it.write("plant", [f"t{table},id=a kw=1 1" for table in range(3000)])

    def watch(url: str) -> None:
        while not done.wait(0.05):
            began = time.monotonic()
            http(f"{url}/health", seconds=60)
            waits.append(time.monotonic() - began)

    watchers = [threading.Thread(target=watch, args=(node.url,), daemon=True) for node in cluster.nodes]
    for watcher in watchers:
        watcher.start()
    status, _ = it.call("POST", "/query", {"db": "plant", "q": "DELETE FROM t0 WHERE time < 2" if CONTROL else "DELETE WHERE time < 2"})
    need(status in (0, 200, 504), f"the statement got {status}")
    time.sleep(3)
    done.set()
    for watcher in watchers:
        watcher.join()
    evictions = sum(Path(node.entry["log"]).read_text().count("evicting a node") for node in cluster.nodes)

conclude(max(waits) > LONGEST_SILENCE, f"the statement got {status}; /health took up to {max(waits):.1f} s, and {evictions} nodes were evicted")
