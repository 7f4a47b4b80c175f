"""Once the undo window has passed, an old copy of a restored database's manifest is believed, so rows that were erased from it show again.

Kind: leak
Promise: O32, "An old copy of a manifest counts as damage: the shard stops, no segment is deleted, and `verify` names it"; E2, a deleted row stays gone
Takes: a store that puts back a copy of one object from before the undo window, for a restored database that has flushed no rows since
Shows: always. 0.8.0 has it within the window too
Trigger: A restored copy shares its source's segment. 40 of its rows are erased, which rewrites that segment, and the kept manifests expire. The copy's manifest
    is then replaced by the one from before. In the control it stays.
Cause: `unless_replaced` in crates/shard/src/claim.rs knows such a copy only by the kept manifests. The catalog's note of a manifest moves only with a flush.
"""

import time

from finding import CONTROL, conclude
from rig import await_retirement, command, count, flush, listed, main_bucket, must, need, put_rows, quiet_moment, small, start_on_empty_folders, stop, until

with small("--flush-interval", "1s", "--grace", "0s", "--undo-window", "15s") as cluster:
    bucket = main_bucket(cluster)
    put_rows(cluster, "plant", 0, 100)
    flush(cluster)
    must(cluster, "restore", "--db", "plant", "--at", quiet_moment(), "--as", "copy")
    need(count(cluster, "copy") == 100 and listed(cluster, "copy") == listed(cluster, "plant"), "a copy that shares its segment")
    time.sleep(2)
    old = bucket.copies([key for key in bucket.manifests() if not key.startswith("shard/1/")])
    need(len(old) == 1, "the copy's manifest")
    must(cluster, "delete", "--db", "copy", "t", "--stop", "2024-01-01T00:00:40Z", "--now")
    await_retirement(cluster)
    need(count(cluster, "copy") == 60, "an erasure")
    put_rows(cluster, "plant", 100, 1)
    need(until(lambda: not bucket.keys("past/2/version/"), 90), "the end of the undo window")
    stop(cluster)
    if not CONTROL:
        bucket.put_back(old)
    verified = command(cluster, "verify").returncode
    start_on_empty_folders(cluster)
    rows = count(cluster, "copy", seconds=5)
    need(not CONTROL or rows == 60, "the control's rows")
conclude(rows != 60 and (rows is not None or verified == 0), f"verify exits with {verified}, and the copy shows {rows} rows where 60 were left")
