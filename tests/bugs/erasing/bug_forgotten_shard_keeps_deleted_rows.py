"""Deleted rows stay in the bucket for good if 0.6.0 merged their shards before it had deleted the segment of those shards' parent.

Kind: leak
Promise: E13
Takes: plain use
Shows: always
Trigger: under 0.6.0 a shard splits, a device is deleted, the nodes restart within half a minute, and the idle shards merge. This build then
    opens that bucket. In the control's archive the nodes did not restart.
Expected: the parent's segment is deleted soon after the takeover (crates/shard/README.md, "Deletion"), here after about 32 s, and the other rows stay.
Got: the segment, with the deleted text readable in it, is still in the bucket 80 s later, and nothing is left that would delete it.
Cause: the merge dropped the parent from the catalog's ancestors, and crates/shard/src/sweep.rs looks only in the folders of those.
Siblings: a segment that a paused owner puts in the folder of a shard that has been forgotten meanwhile.
"""

import time

from finding import CONTROL, conclude
from stored import backup, starts, stored

with stored("0.6.0-merged" if CONTROL else "0.6.0-restarted-and-merged", flush_interval="2s") as (cluster, notes):
    objects, bucket = cluster.folder / "objects", backup.main_bucket(cluster)
    holders = {str(it.relative_to(objects)) for it in objects.glob("shard/*/*/*") if notes["secret"].encode() in it.read_bytes()}
    backup.need(holders or CONTROL, "a segment with the deleted text")
    backup.need(starts(cluster.nodes[0]), "the node")
    deadline = time.monotonic() + 80
    while (left := holders & set(bucket.keys("shard/"))) and time.monotonic() < deadline:
        time.sleep(1)
    backup.need(backup.ask(cluster, "ward", "SELECT count(*) AS n FROM bed") == [{"n": notes["rows"]}], "the other rows")
    backup.must(cluster, "verify")
conclude(bool(left), f"objects that still hold the deleted text: {sorted(left)}")
