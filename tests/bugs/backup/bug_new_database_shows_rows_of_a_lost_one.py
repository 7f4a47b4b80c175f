"""If the entry that made a database is lost once its rows are flushed, the next new database shows those rows, and `verify` calls the bucket sound.

Kind: wrong
Promise: O9, B1
Takes: rare faults
Shows: always
Trigger: The database `secret` is made, gets a row and is flushed, and its slot is deleted. The node is killed and its folder wiped, and the store
    loses the entries since before `secret`. After `repair --accept-loss`, `mine` gets one row. The control loses nothing.
Expected: `mine` has one row, or the node refuses to start.
Got: It has two, and the repair had found nothing.
Cause: crates/shard/src/audit/census.rs reads only the manifests of shards in the catalog, and crates/stream/src/witness.rs only slots. Neither takes
    a folder under `shard/` of a database that the catalog has never had as proof of a lost entry.
Siblings: A node does not ask the manifests of known shards either, which `verify` does.
"""

from cluster import wait_for
from finding import CONTROL, conclude
from network import save
from rig import ask, command, flush, kill, let_the_wal_go, main_bucket, put_rows, small

with small() as cluster:
    bucket, node = main_bucket(cluster), cluster.nodes[0]
    put_rows(cluster, "plant", 0, 3)
    flush(cluster)
    kept = bucket.keys("catalog/log/")
    save(cluster, node, "secret", "t v=666i 10")
    flush(cluster)
    let_the_wal_go(cluster)
    kill(cluster)
    node.wipe()
    bucket.delete(*[key for key in bucket.keys("catalog/log/") if key not in kept and not CONTROL])
    command(cluster, "repair", "--accept-loss")
    node.start()
    wait_for("the node to start or exit", lambda: node.ready() or not node.alive())
    shown = [1]
    if node.alive():
        save(cluster, node, "mine", "t x=1i 11")
        shown = [row["x"] for row in ask(cluster, "mine", "SELECT x FROM t ORDER BY time") or []]
conclude(shown != [1], f"the new database shows {shown}")
