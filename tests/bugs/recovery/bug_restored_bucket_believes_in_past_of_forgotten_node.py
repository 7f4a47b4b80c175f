"""On the restored bucket of a cluster that had retired its newest node, `undelete` succeeds and brings back nothing, and `restore --at` gives an empty copy.

Kind: wrong
Promise: PA2, a restored database shows a state that the cluster really had; PA15, a lost object of the past is noticed; docs/use/past.md, "A backup holds the
    shared segments and no past, so a restored cluster begins a new one"
Takes: plain use: a cordon, the retirement of a node, and a restore or a move to another store
Shows: 3 of 3. It holds on 0.8.0
Trigger: The node that joined last has coordinated, and is stopped and forgotten before the backup. The control stops it and does not forget it.
Cause: `last_run` (crates/shard/src/audit/history.rs:51) notes the highest incarnation of the roster, from which that node is gone. `first_entry_here`
    (crates/shard/src/past/janitor/begin.rs) takes each entry of a higher one for made on the new bucket, and so leaves the horizon in the original's time.
    With no kept version, the present manifest then passes for the earlier one. 0.8.0 went by the absence of `past/catalog/begun`.
Siblings: recovery/bucket_restored_by_older_command_believes_in_its_past
"""

import time

from cluster import wait_for
from finding import CONTROL, conclude
from network import coordinator
from rig import command, count, flush, kill, listed, main_bucket, must, now_after_a_cut, put_rows, small, start_on_empty_folders

with small("--flush-interval", "1s", "--grace", "0s", nodes=2) as cluster:
    first = coordinator(cluster)
    [newest] = [node for node in cluster.nodes if node is not first]
    must(cluster, "cordon", first.entry["name"])
    wait_for("the other node to coordinate", lambda: coordinator(cluster) is newest)
    must(cluster, "uncordon", first.entry["name"])
    for number in range(50):
        put_rows(cluster, "other", 0, 1, f"t{number}")

    put_rows(cluster, "plant", 0, 100)
    flush(cluster)
    time.sleep(3)
    moment = now_after_a_cut()
    must(cluster, "delete", "--db", "plant", "t", "--stop", "2025-01-01T00:00:00Z")
    wait_for("the delete to be carried out", lambda: not listed(cluster, "plant"))
    newest.stop()
    cluster.nodes.remove(newest)
    if not CONTROL:
        must(cluster, "upgrade", "forget", newest.entry["name"])
    must(cluster, "backup", "saved")

    kill(cluster)
    bucket = main_bucket(cluster)
    bucket.delete(*bucket.keys())
    must(cluster, "restore", "saved")
    start_on_empty_folders(cluster)

    has_copy = command(cluster, "restore", "--db", "plant", "--at", moment, "--as", "copy").returncode == 0
    is_undeleted = command(cluster, "undelete", "--db", "plant", "t").returncode == 0
    outcomes = {"restore --at": count(cluster, "copy") if has_copy else "refused", "undelete": count(cluster, "plant") if is_undeleted else "refused"}
    conclude(any(it not in (100, "refused") for it in outcomes.values()), f"of 100 rows: {outcomes}")
