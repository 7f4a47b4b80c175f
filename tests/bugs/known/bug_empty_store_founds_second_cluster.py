"""If the store and a node both start without their volumes, the node founds a second cluster, and what it acknowledges is lost when they return.

Kind: loss
Promise: B1, W10, S5, S12 (exception X13)
Takes: operator's slip
Shows: always
Trigger: A cluster has a row. All its processes restart from cluster.json on empty folders, as when they start before their volumes are
    mounted, or as pods with no cache volume do. A row is written. Then they restart on their own folders. The control keeps the folders.
Expected: The node waits or exits, since nobody asked for a new cluster.
Got: It is ready, says that the database is not found, and acknowledges the row. After the volumes are back that row is gone.
Cause: crates/log/src/open.rs:111 founds a cluster in any empty bucket, at any start. Only `--cluster-id` prevents it, which is optional,
    is a last step by hand in docs/operate/deploying.md, and is not written into cluster.json by `up`.
Siblings: A node with an empty folder also joins whatever other cluster it finds in a mistyped bucket.
Note: Having `up` write `--cluster-id` into cluster.json passes this script and is worth doing, but it does nothing for pods or for volumes that
    are not mounted, so X13 stays open. A general fix would break the documented "the first one creates the cluster".
"""

import os
import shutil

from cluster import up
from finding import CONTROL, conclude
from network import save, write
from rig import ask, need, start_all, stop_all, until, values

with up("--nodes", "1", "--", "--grace", "0s") as cluster:
    node, folders = cluster.nodes[0], [] if CONTROL else [process.entry["dir"] for process in cluster.processes]
    save(cluster, node, "plant", "t v=1i 1")
    stop_all(cluster)
    for folder in folders:
        os.rename(folder, f"{folder}.volume")
        os.mkdir(folder, 0o700)
    os.environ["WINDLASS_STORE_FOUND"] = "true"
    for process in cluster.processes:
        process.start()
    until(node.ready, 20)
    asked = ask(cluster, node, "plant", "SELECT v FROM t", 3)[0]
    status = write(cluster, node, "plant", "t v=2i 2")
    stop_all(cluster)
    for folder in folders:
        shutil.rmtree(folder)
        os.rename(f"{folder}.volume", folder)
    need(start_all(cluster), "the cluster did not start on its own folders")
    shown = values(cluster, node, "plant", "SELECT v FROM t ORDER BY v")
conclude(
    asked == 404 or status == 204 and shown != [1, 2], f"in between, a query got {asked} and the write of v=2 got {status}; in the end the rows are {shown}"
)
