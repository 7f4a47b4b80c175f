"""If the disk cannot read one slot of a backup, `restore --accept-loss` never opens the bucket.

Kind: outage
Promise: docs/operate/backup.md: with `--accept-loss` a restore does without the objects that it cannot copy
Takes: an ordinary fault: a bad sector under a backup
Shows: always. 0.8.0 does not have it
Trigger: Reading the backup's last slot gives an I/O error. In the control it can be read, and has a byte too many.
Cause: `mark_ends` in crates/shard/src/audit/restored.rs reads the backup again for the landmarks, and its error ends the restore before the marker goes.
Siblings: the same with a manifest, or an entry of the catalog.
"""

from finding import CONTROL, conclude
from proxy import minio
from rig import flush, folder, must, new_bucket, put_rows, said, small, tool

with minio() as gateway, folder() as place:
    with small() as cluster:
        put_rows(cluster, "plant", 0, 100)
        flush(cluster)
        put_rows(cluster, "plant", 100, 1)
        must(cluster, "backup", place)
    slot = max(it for it in (place / "objects/wal").rglob("*") if it.is_file())
    if CONTROL:
        slot.write_bytes(slot.read_bytes() + b"x")
    else:
        slot.unlink()
        # A read at its start always gives EIO.
        slot.symlink_to("/proc/self/mem")
    new = new_bucket(gateway)
    for _ in range(2):
        done = tool("restore", place, "--accept-loss", *new.flags())
        if is_open := "cluster/restored" in new.keys("cluster/"):
            break
conclude(not is_open, f"the bucket is {'open' if is_open else 'closed'} to nodes, and the restore says: {said(done)}")
