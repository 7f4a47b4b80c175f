"""The last backup of a move away from a full store fails before it has copied anything, also with `--accept-loss`.

Kind: outage
Promise: O7; S9, on a full store "reads and deletes work"; O4, a backup "copies the rest"
Takes: an ordinary fault: a full disk, which is a common reason to move
Trigger: A move is prepared, the node takes more rows and stops, and the store has less than an eighth of `--min-free` left, which the script gets by raising
    that. In the control it has room.
Cause: `close_if_moved` in crates/backup/src/moving.rs runs before the copy, and passes on every error but a refusal of rights. The put of the landmark gets
    StorageFull.
Releases: 0.8.0 takes the backup, since it writes nothing.
Siblings: The backup also fails, in `Log::open`, if the log has a hole whose entry the last backup has. 0.8.0 keeps that copy and warns, as O4 promises. After
    the failure on a full store, the restore of step 3 succeeds with the rows of step 1 alone.
"""

from finding import CONTROL, conclude
from proxy import minio
from rig import folder, main_bucket, need, new_bucket, put_rows, said, small, stop, tool

with minio() as gateway, small("--grace", "0s") as cluster, folder() as place:
    old, new, (store,) = main_bucket(cluster), new_bucket(gateway), cluster.stores
    put_rows(cluster, "plant", 0, 10)
    need(not tool("backup", place, *old.flags()).returncode and not tool("restore", place, *new.flags(), "--prepare").returncode, "step 1")
    put_rows(cluster, "plant", 10, 10)
    stop(cluster)
    if not CONTROL:
        store.entry["env"]["WINDLASS_STORE_MIN_FREE"] = "1000TiB"
    store.restart()
    last = tool("backup", place, *old.flags(), "--accept-loss")
conclude(last.returncode != 0, f"the last backup exits with {last.returncode}: {said(last).splitlines()[-1]}")
