"""The runbook for damage gives up the rows of a rotten segment although its owner has a good copy and is answering from it.

Kind: loss
Promise: O10, O12, W6
Takes: ordinary fault
Shows: always
Trigger: one bit of a segment is changed in the bucket, while its owner runs with all of it in its cache. The steps of docs/operate/damage.md follow: a flush
    of each node, `verify`, `repair`, and `repair --accept-loss` since that says "has no copy". The control deletes the segment instead.
Expected: "What has a good copy is mended from it": the flush writes the segment again, as it does a missing one, and all 1,000 rows stay.
Got: the segment is given up. Queries go on showing 1,000 rows, also after another flush, so the operator sees nothing to write again. After a restart they show 0.
Cause: crates/shard/src/damage.rs:90-111. A flush looks only for keys that the listing lacks, and an owner that reads from its cache never meets the
    damage. Nothing tells it what `verify` has found, or that a repair has changed its manifest.
Siblings: by the code, a segment that is cut short.
"""

import time

from finding import CONTROL, conclude
from rig import command, count, flush, let_the_wal_go, main_bucket, need, put_rows, small, start_on_empty_folders

ROWS = 1000

with small() as cluster:
    bucket = main_bucket(cluster)
    put_rows(cluster, "plant", 0, ROWS)
    flush(cluster)
    let_the_wal_go(cluster)
    need(count(cluster, "plant") == ROWS, "the rows")
    (segment,) = bucket.segments()
    (bucket.delete if CONTROL else bucket.flip)(segment)
    flush(cluster)
    time.sleep(4)
    need(count(cluster, "plant") == ROWS, "the owner has a good copy")
    if command(cluster, "verify").returncode and command(cluster, "repair").returncode:
        command(cluster, "repair", "--accept-loss")
    time.sleep(4)
    before = count(cluster, "plant")
    start_on_empty_folders(cluster)
    after = count(cluster, "plant")
conclude(after != ROWS, f"after the runbook queries show {before} of {ROWS} rows, and after a restart {after}")
