"""A repair will not take a lost segment from a backup that has it, and gives up its rows, if an input of its merge is still in the bucket.

Kind: loss
Promise: O12, B1
Takes: rare faults
Shows: always
Trigger: 100 rows are flushed, the node restarts, and 100 more are flushed. The two segments are merged, and the table's rows from before 2020 are
    deleted, of which it has none. The node is killed before it has deleted the merge's inputs, and the bucket is backed up. The merged segment is then lost, and the
    manifest is the current one. Then `repair --backup`, and with `--accept-loss` if that asks for it. The control deletes nothing.
Expected: "What has a good copy is mended from it." The segment is put back, and 200 rows show. No row was ever deleted.
Got: The repair says that the manifest seems to be an old copy, and exits with 1. No flag makes it take the backup's segment. With --accept-loss
    it lists the merge's last input in its place, and 100 rows are gone.
Cause: crates/shard/src/audit/repair.rs, `may_be_purged`, after 0.6.0, asks only whether the table has had a deletion, whatever its range. rebuild.rs,
    `rewrites`, takes an input for an output, since both have one rank and one epoch.
Siblings: A dropped field in place of the deletion.
"""

from finding import CONTROL, conclude
from network import call
from rig import command, count, flush, folder, kill, main_bucket, must, need, put_rows, small, start_on_empty_folders

with small() as cluster, folder() as backup:
    bucket, (node,) = main_bucket(cluster), cluster.nodes
    put_rows(cluster, "plant", 0, 100)
    flush(cluster)
    node.restart()
    put_rows(cluster, "plant", 100, 100)
    flush(cluster)
    inputs = bucket.copies(bucket.segments())
    need(call(cluster, node, "POST", "/api/node/compact", "", 60)[0] in (200, 204), "the compaction")
    if not CONTROL:
        must(cluster, "delete", "--db", "plant", "t", "--stop", "2020-01-01T00:00:00Z")
    kill(cluster)
    (merged,) = set(bucket.segments()) - set(inputs)
    need(len(inputs) == 2, "two inputs")
    bucket.put_back(inputs)
    must(cluster, "backup", backup)
    bucket.delete(merged)
    if status := command(cluster, "repair", "--backup", backup).returncode:
        command(cluster, "repair", "--backup", backup, "--accept-loss")
    start_on_empty_folders(cluster)
    rows = count(cluster, "plant")
conclude(status != 0 or rows != 200, f"the repair from a backup that has the segment exited with {status}, and {rows} of 200 rows show in the end")
