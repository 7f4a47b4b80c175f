"""A flipped bit in an old entry that is also packed makes every backup to a new place fail, while `verify` and `repair` call the bucket sound.

Kind: outage
Promise: O1, O4
Takes: damaged object
Shows: always; 0.5.0 holds
Trigger: an entry of the first stretch, which keeps its own key although it is packed, rots. In the control it stays intact.
Expected: as in 0.5.0, the backup and its restore succeed, since the pack is what counts. Or else `repair` mends the entry from the pack.
Got: the backup exits with 1 for "catalog/log/00000000000000000002: the object is damaged", and so does its restore.
Cause: crates/backup/src/contents.rs, `complete` asks only of segments, WAL objects and manifests whether a damaged one is needed.
"""

from cluster import wait_for
from finding import CONTROL, conclude
from network import save
from proxy import minio
from rig import command, folder, must, need, new_bucket, small, stop, tool

ENTRY = "catalog/log/00000000000000000002"

with minio() as gateway, folder() as place:
    bucket = new_bucket(gateway)
    with small(store=bucket) as cluster:
        for number in range(1000):
            save(cluster, cluster.nodes[0], "plant", f"t{number % 40} c{number // 40}=1 {number}")
        wait_for("a pack of entries", lambda: bool(bucket.keys("catalog/history/")), 90)
        stop(cluster)
        need(bucket.keys(ENTRY), "the entry's own key")
        if not CONTROL:
            bucket.flip(ENTRY)
        must(cluster, "repair")
        must(cluster, "verify")
        backed_up = command(cluster, "backup", place).returncode
    restored = tool("restore", place, *new_bucket(gateway).flags()).returncode
conclude(backed_up != 0 or restored != 0, f"the backup of a bucket that verify calls sound exited with {backed_up}, and its restore with {restored}")
