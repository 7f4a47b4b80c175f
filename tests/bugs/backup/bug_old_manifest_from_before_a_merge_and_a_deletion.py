"""Under an old copy of a manifest from before a merge, a repair brings deleted rows back, and says that nothing is in doubt.

Kind: wrong
Promise: O12, B1
Takes: rare faults
Shows: always
Trigger: The tables `t` and `u` each flush 100 rows, one after the other, and are backed up. The two segments are merged, 40 rows of `t` are
    deleted, and the merge is rewritten. The node is killed, and the manifest from before the merge is put back. Then `repair --backup`, and with
    `--accept-loss` if that asks for it. In the control the rows are deleted from `u`.
Expected: A missing segment that seems rewritten is "put back, unless rows of its tables have been deleted since". So 60 rows show.
Got: Both segments are "taken from the backup", "the bucket is sound", the status is 0, and all 100 rows show.
Cause: crates/shard/src/audit/rebuild.rs, `rewrites`, after 0.6.0, looks only for segments of the missing one's own rank. A merge takes the rank of
    one input, so the others seem simply lost, and repair.rs, `may_be_purged`, lets the backup's copies in.
Siblings: With one table the repair states its doubt, but still puts the other inputs back with their deleted rows.
"""

from cluster import wait_for
from finding import CONTROL, conclude
from network import call
from rig import command, count, flush, folder, kill, main_bucket, must, need, put_rows, said, small, start_on_empty_folders

TABLE = "u" if CONTROL else "t"

with small("--flush-interval", "3s") as cluster, folder() as backup:
    bucket = main_bucket(cluster)

    def compact() -> None:
        replaced = set(bucket.segments())
        need(call(cluster, cluster.nodes[0], "POST", "/api/node/compact", "", 60)[0] in (200, 204), "the compaction")
        wait_for("the segments to be rewritten", lambda: not replaced & set(bucket.segments()), 120)

    for table in "tu":
        put_rows(cluster, "plant", 0, 100, table)
        flush(cluster)
    wait_for("the WAL to be trimmed", lambda: not bucket.slots())
    must(cluster, "backup", backup)
    old = {key: bucket.get(key) for key in bucket.manifests()}
    need(len(bucket.segments()) == 2, "two segments")
    compact()
    must(cluster, "delete", "--db", "plant", TABLE, "--stop", "2024-01-01T00:00:40Z")
    compact()
    wait_for("the deletion to be retired", lambda: "RetireDeletes" in said(cluster.command("catalog", "log")), 120)
    kill(cluster)
    for key, body in old.items():
        bucket.put(key, body)
    if command(cluster, "repair", "--backup", backup).returncode:
        command(cluster, "repair", "--backup", backup, "--accept-loss")
    start_on_empty_folders(cluster)
    rows = count(cluster, "plant", TABLE)
conclude(rows != 60, f"of 60 rows {rows} show")
