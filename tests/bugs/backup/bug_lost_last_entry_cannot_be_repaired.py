"""After the catalog's last entry is lost, no node starts, yet `verify` and `repair --accept-loss` say "the bucket is sound" and change nothing.

Kind: outage
Promise: O8, O9, W7
Takes: rare faults
Shows: always
Trigger: One table is flushed, and a row is written to a new one. The node is killed and its folder wiped, and the store loses the entry that made
    the new table. There is no backup. The control loses nothing.
Expected: `verify` names the missing entry. After `repair --accept-loss` the node starts and shows the first table, as it did on release 0.5.0.
Got: Both commands exit with 0. The node exits with "put it back from a backup" at every start, so all the other data is out of reach.
Cause: crates/cluster/src/admission.rs:59 is the only caller of `newest_stamp`. The audit does not compare the slots' stamps with the log's end,
    and `repair` has no step that gives those slots up.
Siblings: `backup` copies such a bucket with status 0, and no node would start on its restore.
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
