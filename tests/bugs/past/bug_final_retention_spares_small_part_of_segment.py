"""Rows that `retain --now` has erased stay in the bucket, and go into backups, if they are under a quarter of their segment.

Kind: leak
Promise: PA11, the coordinator "rewrites what the past holds of that database, as its owners rewrite the present" (docs/use/past.md)
Takes: plain use
Shows: always
Trigger: One old row shares a segment with 2,000 that are five minutes newer, and the period ends between them. The control erases it with a delete.
Cause: `judge` (crates/shard/src/reclaim.rs) rewrote a segment for expired rows only once they were a quarter of it.
Siblings: under a rollup, once that has taken over.
"""

import time

from finding import CONTROL, conclude
from network import save
from rigs import rig_of

rig = rig_of("admitted")
TEXT = "a-name-to-be-erased"

with rig.small("--grace", "0s", "--flush-interval", "1s") as cluster:
    bucket, old = rig.main_bucket(cluster), (int(time.time()) // 86_400 - 10) * 86_400
    newer = (f"t v={n * n % 9973} {(old + 300) * rig.SECOND + n}" for n in range(2000))
    save(cluster, cluster.nodes[0], "plant", "\n".join([f't name="{TEXT}" {old * rig.SECOND}', *newer]))
    rig.flush(cluster)
    rig.need(len(rig.listed(cluster, "plant")) == 1 and rig.holders(bucket, TEXT), "one segment, in which the text can be seen")
    if CONTROL:
        rig.must(cluster, "delete", "--db", "plant", "t", "--stop", rig.sites.rfc3339(old + 10), "--now")
    else:
        rig.must(cluster, "database", "retain", "plant", f"{int(time.time()) - old - 200}s", "--now")
    rig.until(lambda: not rig.holders(bucket, TEXT), 40)
    kept = rig.holders(bucket, TEXT)
    rig.need(rig.count(cluster, "plant") == 2000, "the newer rows")
conclude(bool(kept), f"the erased row is in {kept}")
