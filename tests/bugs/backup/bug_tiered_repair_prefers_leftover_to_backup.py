"""With two tiers, a repair will not take a lost segment from a backup that has it, and gives up its rows, if an input of its merge is still stored.

Kind: loss
Promise: O12, S13, B1
Takes: rare faults
Shows: always; 0.5.0 takes it from the backup
Trigger: That of backup/repair_prefers_leftover_of_merge_to_backup, in a cluster with a segment store. The control deletes nothing.
Expected: "What has a good copy is mended from it." The segment is put back, and 200 rows show. No row was ever deleted.
Got: The repair says that the manifest seems to be an old copy, and exits with 1. With --accept-loss it lists the merge's last input in its
    place, and 100 rows are gone.
Cause: crates/shard/src/audit/give_up.rs, `possible_rewrites`, after 0.6.0, knows a leftover only if the backup holds it. Of a segment store a backup
    keeps only the segments that are needed (crates/backup/src/contents.rs, `complete`).
Siblings: backup/repair_takes_later_leftover_for_a_rewrite.
"""

from cluster import wait_for
from finding import CONTROL, conclude
from network import call
from proxy import minio
from rig import count, flush, folder, kill, main_bucket, must, need, new_bucket, put_rows, small, start_on_empty_folders, tool

with minio() as gateway, folder() as backup:
    far = new_bucket(gateway)
    with small("--grace", "0s", segment_store=far) as cluster:
        near, (node,) = main_bucket(cluster), cluster.nodes
        flags = [*near.flags(), *far.flags("segment-store")]
        put_rows(cluster, "plant", 0, 100)
        flush(cluster)
        node.restart()
        put_rows(cluster, "plant", 100, 100)
        flush(cluster)
        wait_for("the segments to be in the segment store", lambda: not near.segments())
        inputs = far.copies(far.segments())
        need(call(cluster, node, "POST", "/api/node/compact", "", 60)[0] in (200, 204), "the compaction")
        wait_for("the merge to be in the segment store", lambda: not near.segments())
        if not CONTROL:
            must(cluster, "delete", "--db", "plant", "t", "--stop", "2020-01-01T00:00:00Z")
        kill(cluster)
        (merged,) = set(far.segments()) - set(inputs)
        need(len(inputs) == 2, "two inputs")
        far.put_back(inputs)
        need(tool("backup", backup, *flags).returncode == 0, "the backup")
        far.delete(merged)
        if status := tool("repair", "--backup", backup, *flags).returncode:
            tool("repair", "--backup", backup, "--accept-loss", *flags)
        start_on_empty_folders(cluster)
        rows = count(cluster, "plant")
conclude(status != 0 or rows != 200, f"the repair from a backup that has the segment exited with {status}, and {rows} of 200 rows show in the end")
