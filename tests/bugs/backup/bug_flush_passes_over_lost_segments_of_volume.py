"""After a mistaken deletion, the runbook's flush puts back only the newer segments from the cache, and those that a volume lists are given up.

Kind: loss
Promise: O10, O12
Takes: operator's slip
Shows: always
Trigger: a shard has 100 segments, of which a volume lists 48, and its owner has them all in its cache. All 100 are deleted, and the steps of
    docs/operate/damage.md follow. The control deletes only the 52 that the manifest lists itself.
Expected: the flush "writes again the missing manifests and segments that it has in memory or in its cache", so nothing is lost.
Got: 52 come back. Queries still show every row, but `repair` says that the other 48 have no copy. After --accept-loss and a restart, 21,186 of 36,764 rows are left.
Cause: crates/shard/src/damage.rs:90-101. `look_for_losses` goes by `tenure.segments()`, and does not open the volumes among them. In a shard of some
    age, nearly all segments are in volumes.
Siblings: backup/runbook_gives_up_rotten_segment_that_owner_has.
"""

import time

from finding import CONTROL, conclude
from network import column
from rig import ask, count, fill_a_volume, flush, let_the_wal_go, main_bucket, need, small, start_on_empty_folders

with small() as cluster:
    bucket = main_bucket(cluster)
    rows, volume = fill_a_volume(cluster, "plant", bucket)
    let_the_wal_go(cluster)
    need(len(ask(cluster, "plant", "SELECT * FROM t") or []) == rows, "the rows")
    listed = column(ask(cluster, "plant", "SELECT key FROM system.segments"), "key")
    lost = set(listed if CONTROL else bucket.segments()) - {volume}
    bucket.delete(*lost)
    flush(cluster)
    time.sleep(4)
    back = lost & set(bucket.segments())
    need(len(ask(cluster, "plant", "SELECT * FROM t") or []) == rows, "the owner has a copy of every row")
    if cluster.command("repair").returncode:
        cluster.command("repair", "--accept-loss")
    start_on_empty_folders(cluster)
    left = count(cluster, "plant")
conclude(left != rows, f"the flush put back {len(back)} of {len(lost)} segments, and the runbook left {left} of {rows} rows")
