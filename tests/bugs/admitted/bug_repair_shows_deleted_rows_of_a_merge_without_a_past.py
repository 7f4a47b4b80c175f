"""Under --undo-window 0s and an old copy of a manifest from before a merge, a repair brings deleted rows back.

Kind: leak
Promise: E2, a deleted row stays gone; "Put back, unless that would show deleted rows" (docs/operate/damage.md)
Takes: a store that puts back an old copy of one object
Shows: always on 0.8.0
Trigger: Two flushes of 50 rows are backed up and merged. 40 rows are deleted, and the replaced segments leave the bucket. The node is killed, the manifest from
    before the merge is put back, and a repair takes the backup. In the control the manifest stays.
Cause: With no past, no marker shows that the manifest is old, and the backup's segments were taken as they were.
"""

from finding import CONTROL, conclude
from rig import ask, await_retirement, compact, flush, folder, kill, let_the_wal_go, listed, main_bucket, must, need, put_rows, small, starts, until

with small("--flush-interval", "3s", "--undo-window", "0s") as cluster, folder() as backup:
    bucket = main_bucket(cluster)
    for first in (0, 50):
        put_rows(cluster, "plant", first, 50)
        flush(cluster)
    let_the_wal_go(cluster)
    must(cluster, "backup", backup)
    old, inputs = bucket.copies(bucket.manifests()), listed(cluster, "plant")
    need(len(inputs) == 2, "two segments")
    compact(cluster)
    must(cluster, "delete", "--db", "plant", "t", "--stop", "2024-01-01T00:00:40Z")
    await_retirement(cluster)
    need(until(lambda: not bucket.copies(inputs), 60), "the replaced segments to go")
    kill(cluster)
    if not CONTROL:
        bucket.put_back(old)
    must(cluster, "repair", "--backup", backup, "--accept-loss")
    cluster.nodes[0].wipe()
    need(starts(cluster), "a start")
    rows = [row["v"] for row in ask(cluster, "plant", "SELECT v FROM t ORDER BY time") or []]
conclude(rows != list(range(40, 100)), f"of 60 rows {len(rows)} show")
