"""After the catalog's last entry is lost, no node ever starts again, and `repair --accept-loss` cannot give that entry up.

Kind: outage
Promise: O9, W7
Takes: rare faults
Shows: always
Trigger: One table is flushed, and a row is written to a new one. The node is killed and its folder wiped, and the store loses the entry that made
    the new table. There is no backup. The control loses nothing.
Expected: After `repair --accept-loss` the node starts and shows the first table, as it did on release 0.5.0.
Got: The repair exits with 1 and asks for a backup. The node exits with "put it back from a backup" at every start, so all other data is out of reach.
Cause: crates/cluster/src/admission.rs:59 refuses a log that ends before a slot's stamp, and `repair` has no step that gives up the rows under the
    lost entries. A backup seldom has the very last entry.
Siblings: Likely `windlass store --accept-loss`, when the group that it gives up held the last entry.
"""

from cluster import wait_for
from finding import CONTROL, conclude
from rig import command, count, flush, kill, main_bucket, put_rows, small

with small() as cluster:
    bucket, node = main_bucket(cluster), cluster.nodes[0]
    put_rows(cluster, "plant", 0, 3)
    flush(cluster)
    put_rows(cluster, "plant", 0, 1, "later")
    kill(cluster)
    node.wipe()
    bucket.delete(*bucket.keys("catalog/log/")[-1:] * (not CONTROL))
    verified, repaired = command(cluster, "verify").returncode, command(cluster, "repair", "--accept-loss").returncode
    node.start()
    wait_for("the node to start or exit", lambda: node.ready() or not node.alive())
    rows = count(cluster, "plant") if node.alive() else None
conclude(rows != 3, f"verify exited with {verified} and repair with {repaired}; then a query shows {rows} of 3 rows")
