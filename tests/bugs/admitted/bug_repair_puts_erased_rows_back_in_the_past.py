"""`repair --backup` puts rows that were erased with `--now` back in the bucket, in a segment of the past, and no scrub takes them out again.

Kind: leak
Promise: "A final erasure also reaches the past and the feed" (docs/start/guarantees.md); PA11
Takes: one lost object
Shows: 3 runs of 3. 0.8.0 holds, since it puts no such segment back
Trigger: The store loses a segment that only the past has. Its row is then deleted with `--now`, and is nowhere in the bucket. A repair takes the segment
    from an earlier backup. In the control the repair comes before that delete.
Cause: crates/shard/src/audit/repair.rs:220 puts an `Object::Kept` back whole, and calls for no scrub. crates/shard/src/past/scrub.rs:100 has counted the
    segment as judged when it could not read it, so it stays until another erasure, another coordinator or the end of the undo window.
Siblings: a damaged segment of the past, and one that is put back by hand. No answer shows the rows.
"""

import time

from finding import CONTROL, conclude
from network import save
from rig import START, await_retirement, command, flush, folder, holders, let_the_wal_go, listed, main_bucket, must, need, small, until

TEXT = "a-name-to-be-erased"
DELETE = ("delete", "--db", "plant", "t", "--stop", "2025-01-01T00:00:00Z")

with small("--grace", "0s", "--flush-interval", "1s") as cluster, folder() as place:
    bucket = main_bucket(cluster)
    save(cluster, cluster.nodes[0], "plant", f't name="{TEXT}" {START}')
    flush(cluster)
    let_the_wal_go(cluster)
    (segment,) = listed(cluster, "plant")
    need(segment in holders(bucket, TEXT), "a text that can be seen in its segment")
    must(cluster, "backup", place)
    must(cluster, *DELETE)
    await_retirement(cluster)
    need(until(lambda: bucket.keys("past/1/replaced/"), 30), "the segment's marker")
    bucket.delete(segment)
    if CONTROL:
        command(cluster, "repair", "--backup", place)
    must(cluster, *DELETE, "--now")
    need(until(lambda: not holders(bucket, TEXT), 30), "a scrub")
    time.sleep(2)
    repaired = command(cluster, "repair", "--backup", place).returncode
    until(lambda: not holders(bucket, TEXT), 25)
    kept = holders(bucket, TEXT)
conclude(bool(kept), f"the repair exits with {repaired}, and the erased row is then in {kept}")
