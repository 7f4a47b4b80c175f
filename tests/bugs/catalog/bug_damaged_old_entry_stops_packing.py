"""One damaged entry from before the checkpoint stops all packing for good, so the bucket gains an object for every commit, and only a line at level `info` says so.

Kind: other
Promise: O14, O9
Takes: rare faults
Shows: always
Trigger: Entry 20 gets a flipped bit after a checkpoint has covered it, and the node is restarted. The log grows to 700 entries. The control flips nothing.
Expected: For damage to "an older entry": "Nothing, while the checkpoint is sound". Later stretches are packed.
Got: No pack in two rounds, and all 700 keys remain. `catalog_damaged` stays 0.
Cause: crates/log/src/history.rs:134 packs strictly in order, and returns at the first stretch that it cannot read (line 176). Line 82 only logs that.
Siblings: A lost pack under `catalog/history/` does the same if the search at line 142 lands on it.
"""

from cluster import up
from finding import CONTROL, conclude
from rig import HISTORY, LOG, ROOT, bucket_of, entry_key, grow, metric, until, within

with up("--nodes", "1", "--store-nodes", "1") as cluster:
    node, bucket = cluster.nodes[0], bucket_of(cluster)
    grow(cluster, node, 140)
    until("a checkpoint", lambda: ROOT in bucket.keys("catalog/checkpoint/"))
    node.stop()
    if not CONTROL:
        bucket.flip(entry_key(20))
    node.start()
    until("the node", node.ready)
    grow(cluster, node, 560)
    packed = within(48, lambda: f"{HISTORY}{257:020}" in bucket.keys(HISTORY), 1)
    figures = (
        f"{len(bucket.keys(HISTORY))} packs and {len(bucket.keys(LOG))} keys of entries; catalog_damaged is {metric(cluster, node, 'catalog_damaged'):.0f}"
    )
    conclude(not packed, figures)
