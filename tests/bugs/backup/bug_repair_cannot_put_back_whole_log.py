"""If the folder `catalog/log/` is deleted by mistake, `repair --backup` puts nothing back, although the backup has every entry.

Kind: outage
Promise: O12
Takes: operator's slip
Shows: always
Trigger: a cluster with a checkpoint is stopped and backed up. All of `catalog/log/` is deleted, as a lifecycle rule on an idle cluster would do, and
    `repair --backup` runs. The control spares the newest entry.
Expected: "An entry or a pack of the catalog: put back" (docs/operate/damage.md). The checkpoint and the manifests show that the bucket had those entries.
Got: status 1, "it has no first entry", with no word of the backup, and no node starts. The only way on is a whole restore into another bucket.
Cause: crates/shard/src/audit/repair.rs:148. An entry counts as a hole only if a later key of `catalog/` is present, and `catalog/log/` sorts last.
Siblings: by the code, any loss of the log's end that reaches back past the checkpoint's entry.
"""

from finding import CONTROL, conclude
from network import save
from proxy import minio
from rig import command, count, folder, must, need, new_bucket, small, start_on_empty_folders, stop

ROWS = 200

with minio() as gateway, folder() as place:
    bucket = new_bucket(gateway)
    with small(store=bucket) as cluster:
        for number in range(ROWS):
            save(cluster, cluster.nodes[0], "plant", f"t c{number}=1 {number}")
        stop(cluster)
        need(bucket.keys("catalog/checkpoint/"), "a checkpoint")
        must(cluster, "backup", place)
        entries = bucket.keys("catalog/log/")
        bucket.delete(*(entries[:-1] if CONTROL else entries))
        if command(cluster, "repair", "--backup", place).returncode:
            conclude(True, f"the repair failed, and put back {len(bucket.keys('catalog/log/'))} of {len(entries)} entries")
        start_on_empty_folders(cluster)
        rows = count(cluster, "plant", seconds=30)
conclude(rows != ROWS, f"the repaired cluster has {rows} of {ROWS} rows")
