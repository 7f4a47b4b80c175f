"""A manifest that the previous release changed last is never noted, so its old copy is still believed after a roll and the raise.

Kind: loss
Promise: O32, "An old copy of a manifest counts as damage"; P7, for the way there and back
Takes: a store that puts back a copy of one object, for a shard that has not changed since the roll
Shows: always
Trigger: A cluster is rolled and raised, lowered and rolled back. The previous release deletes rows, brings them back and verifies the bucket.
    It is rolled and raised again, and its kept manifests go. The manifest is then replaced by its copy from before the undelete. In the control it stays.
Cause: Only the kept manifests gave such a copy away.
Siblings: bug_old_manifest_from_before_an_undelete_outlasts_undo_window.py
"""

import os
import time
from pathlib import Path

from cluster import product, up
from finding import CONTROL, conclude
from rig import await_retirement, command, count, flush, listed, main_bucket, must, need, put_rows, start_on_empty_folders, starts, stop

OLD = os.environ["WINDLASS_PREVIOUS_BINARY"]
FLAGS = ("--nodes", "1", "--store-nodes", "1", "--", "--memory", "2GiB", "--grace", "0s", "--flush-interval", "1s", "--undo-window", "20s")

with up(*FLAGS, binary=Path(OLD)) as cluster:
    bucket, (node,) = main_bucket(cluster), cluster.nodes

    def run(binary: str | Path) -> None:
        stop(cluster)
        node.entry["argv"][0] = str(binary)
        cluster.binary = Path(binary)
        need(starts(cluster), f"a start of {binary}")

    def roll_and_raise() -> None:
        run(product())
        must(cluster, "upgrade", "finalize")
        time.sleep(4)

    put_rows(cluster, "plant", 0, 100)
    flush(cluster)
    roll_and_raise()
    must(cluster, "upgrade", "lower", "--to", "0.8.1")
    run(OLD)
    segments = listed(cluster, "plant")
    must(cluster, "delete", "--db", "plant", "t", "--stop", "2024-01-01T00:00:40Z")
    await_retirement(cluster)
    need(listed(cluster, "plant") != segments, "a rewrite")
    old = bucket.copies(bucket.manifests())
    must(cluster, "undelete", "--db", "plant", "t")
    time.sleep(2)
    must(cluster, "verify")
    roll_and_raise()
    need(count(cluster, "plant") == 100, "all rows")
    stop(cluster)
    if not CONTROL:
        bucket.put_back(old)
    verified = command(cluster, "verify").returncode
    # As at the end of the undo window.
    bucket.delete(*bucket.keys("past/1/version/"))
    start_on_empty_folders(cluster)
    rows = count(cluster, "plant", seconds=5)
    need(not CONTROL or rows == 100 and not verified, "the control's rows")
conclude(rows != 100 and (rows is not None or verified == 0), f"verify exits with {verified}, and a query gives {rows} of 100 rows")
