"""After the loss of the whole segment store, the documented steps give up rows that the running owner has in its cache.

Kind: loss
Promise: O10
Takes: lost bucket
Shows: always
Trigger: the segment store's bucket is deleted. As docs/operate/two-tiers.md says, an empty one is marked, the bucket is repaired "as usual" (flush, repair, then
    --accept-loss), and the node is restarted with the new bucket. In the control the restart comes before the flush.
Expected: by docs/operate/damage.md, "what has a good copy is mended from it", and the flush writes again the segments that the node has in its cache.
Got: the node knows only the old bucket, so the flush's puts fail. The repair finds no copy, and --accept-loss gives up all 100 rows.
Cause: docs/operate/two-tiers.md has the restart last, and docs/operate/damage.md says to restart nothing. `Segments::put` in crates/blob/src/tiers/mod.rs does not fall back
    on the main bucket, as a flush does.
Siblings: a node without --dir loses its cache in the restart, so for it no order of the steps helps.
"""

import time

from cluster import wait_for
from finding import CONTROL, conclude
from proxy import minio
from rig import command, count, flush, let_the_wal_go, need, new_bucket, put_rows, small

with minio() as gateway:
    lost, empty = new_bucket(gateway), new_bucket(gateway)
    with small("--grace", "0s", segment_store=lost) as cluster:
        (node,), flags = cluster.nodes, empty.flags("segment-store")

        def restart_with_the_new_bucket() -> None:
            node.entry["argv"] = [word.replace(lost.name, empty.name) for word in node.entry["argv"]]
            node.entry["env"] = {name: value.replace(lost.name, empty.name) for name, value in node.entry["env"].items()}
            node.restart()

        put_rows(cluster, "plant", 0, 100)
        flush(cluster)
        let_the_wal_go(cluster)
        wait_for("the segment to be in the segment store", lambda: bool(lost.segments()))
        lost.delete(*lost.keys())
        lost.s3.delete_bucket(Bucket=lost.name)
        command(cluster, "repair", "--accept-loss", *flags)
        need(count(cluster, "plant") == 100, "the owner has the rows")
        if CONTROL:
            restart_with_the_new_bucket()
            count(cluster, "plant")
        flush(cluster)
        deadline = time.monotonic() + 20
        while command(cluster, "repair", *flags).returncode and time.monotonic() < deadline:
            time.sleep(4)
        command(cluster, "repair", "--accept-loss", *flags)
        restart_with_the_new_bucket()
        rows = count(cluster, "plant")
conclude(rows != 100, f"{rows} of 100 rows are left")
