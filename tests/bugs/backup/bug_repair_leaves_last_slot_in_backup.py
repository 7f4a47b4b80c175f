"""`backup` warns that the bucket has lost an object and that `repair --backup` puts it back. The repair does not, and says "sound"; the rows then go.

Kind: loss
Promise: O4, O12
Takes: lost object
Shows: always
Trigger: a node crashes after two writes, and the bucket is backed up. The stream's last slot is deleted. The next backup notices, and its advice is
    followed. The node starts, and the backup runs again. In the control the slot before the last is deleted.
Expected: the slot is taken from the backup, as the warning says. The bucket alone cannot show this loss, but the backup does.
Got: "the bucket is sound". The node serves 100 of 200 rows and seals the stream at that key, and the next backup replaces its copy with the seal.
Cause: crates/shard/src/audit/repair.rs, `Repair::run`. A backup is asked only for what a check of the bucket has found missing.
Siblings: likely the last objects of an owner's WAL, at the level of 0.3.0.
"""

from finding import CONTROL, conclude
from rig import count, folder, kill, main_bucket, must, put_rows, small, start_on_empty_folders

with small() as cluster, folder() as place:
    bucket = main_bucket(cluster)
    put_rows(cluster, "plant", 0, 100)
    put_rows(cluster, "plant", 100, 100)
    kill(cluster)
    must(cluster, "backup", place)
    lost = bucket.slots()[-2 if CONTROL else -1]
    rows = bucket.get(lost)
    bucket.delete(lost)
    must(cluster, "backup", place)
    must(cluster, "repair", "--backup", place)
    start_on_empty_folders(cluster)
    served = count(cluster, "plant")
    must(cluster, "backup", place)
    copy = place / "objects" / lost
    is_kept = copy.exists() and copy.read_bytes() == rows
conclude(served != 200, f"{served} of 200 rows are served after the repair; the backup still has the slot: {is_kept}")
