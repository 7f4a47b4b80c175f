"""On a bucket that the `restore` of 0.7.0 has filled, `undelete` succeeds and brings back nothing, and `restore --at` gives an empty copy.

Kind: wrong
Promise: PA2, a restored database shows a state that the cluster really had; PA15, a lost object of the past is noticed; past.md, "A backup holds the
    shared segments and no past, so a restored cluster begins a new one"
Takes: an operator's slip: the machine with the backups still has the earlier release's command, which copies the backup and exits with 0
Shows: 3 of 3. Nodes of 0.8.0 refuse both requests on such a bucket
Trigger: A backup at level 94 is restored by 0.7.0. The control restores it by this build.
Cause: `first_entry_here` (crates/shard/src/past/janitor/begin.rs) moves the horizon only if `cluster/inherited` is there. A `restore` that cannot read
    the backup's catalog puts `cluster/restored` but not that. 0.8.0 went by the absence of `past/catalog/begun`. With no kept version, the present
    manifest then passes for the earlier one.
Siblings: The same with the `restore` of 0.6.0. `last_run` (src/backup/mod.rs:210) of this build also goes on without that object after any error.
"""

import os
import subprocess
import time

from cluster import product, wait_for
from finding import CONTROL, conclude
from rig import command, count, flush, kill, listed, main_bucket, must, need, now_after_a_cut, put_rows, said, small, start_on_empty_folders

with small("--flush-interval", "1s") as cluster:
    put_rows(cluster, "plant", 0, 100)
    flush(cluster)
    time.sleep(3)
    moment = now_after_a_cut()
    must(cluster, "delete", "--db", "plant", "t", "--stop", "2025-01-01T00:00:00Z")
    wait_for("the delete to be carried out", lambda: not listed(cluster, "plant"))
    must(cluster, "backup", "saved")

    kill(cluster)
    bucket = main_bucket(cluster)
    bucket.delete(*bucket.keys())
    restorer = product() if CONTROL else os.environ["WINDLASS_0_7_BINARY"]
    restored = subprocess.run([restorer, "restore", "saved"], cwd=cluster.folder, capture_output=True, text=True, timeout=120)
    need(restored.returncode == 0, said(restored))
    start_on_empty_folders(cluster)

    has_copy = command(cluster, "restore", "--db", "plant", "--at", moment, "--as", "copy").returncode == 0
    is_undeleted = command(cluster, "undelete", "--db", "plant", "t").returncode == 0
    outcomes = {"restore --at": count(cluster, "copy") if has_copy else "refused", "undelete": count(cluster, "plant") if is_undeleted else "refused"}
    conclude(any(it not in (100, "refused") for it in outcomes.values()), f"of 100 rows: {outcomes}")
