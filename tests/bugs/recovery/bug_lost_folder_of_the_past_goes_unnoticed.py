"""After all of `past/` has been deleted from the bucket, `undelete` succeeds and brings back nothing, and `restore --at` gives an empty copy.

Kind: wrong
Promise: PA15, a lost object of the past is noticed; docs/operate/damage.md, "What is missing is an error, never an empty answer"
Takes: an operator's slip: the folder is deleted to free space, or is left out of a copy of a stopped cluster's bucket
Shows: 3 of 3. It holds on 0.8.0
Trigger: Every key under `past/` is deleted. The control deletes none.
Cause: `begin` (crates/shard/src/past/janitor/begin.rs) puts `past/catalog/begun` again and keeps the horizon, where 0.8.0 gave the past up. The witness
    of a lost version is in the same folder, so the present manifest passes for the earlier one (crates/cuts/src/version.rs, `manifest_at`).
Siblings: The undelete uses up its offer, so it cannot be sent again once the folder is back. recovery/lost_empty_object_has_the_past_deleted has the
    opposite case.
"""

import time

from cluster import wait_for
from finding import CONTROL, conclude
from rig import command, count, flush, listed, main_bucket, must, now_after_a_cut, put_rows, small

with small("--flush-interval", "1s") as cluster:
    put_rows(cluster, "plant", 0, 100)
    flush(cluster)
    time.sleep(3)
    moment = now_after_a_cut()
    must(cluster, "delete", "--db", "plant", "t", "--stop", "2025-01-01T00:00:00Z")
    wait_for("the delete to be carried out", lambda: not listed(cluster, "plant"))
    if not CONTROL:
        bucket = main_bucket(cluster)
        bucket.delete(*bucket.keys("past/"))

    has_copy = command(cluster, "restore", "--db", "plant", "--at", moment, "--as", "copy").returncode == 0
    is_undeleted = command(cluster, "undelete", "--db", "plant", "t").returncode == 0
    outcomes = {"restore --at": count(cluster, "copy") if has_copy else "refused", "undelete": count(cluster, "plant") if is_undeleted else "refused"}
    conclude(any(it not in (100, "refused") for it in outcomes.values()), f"of 100 rows: {outcomes}")
