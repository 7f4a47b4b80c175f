"""If the last backup of a move fails before it writes to its place, the restore after it succeeds without all that was saved since `--prepare`.

Kind: loss
Promise: O7, the documented move loses nothing; O25
Takes: a wrong key for the old store, and an operator who gives the restore all the same
Shows: always. 0.8.0 has it too
Trigger: A move is prepared, more rows are saved, and the node stops. The last backup is refused by the store, and `restore` follows. A move to a second bucket
    then goes on as for a lost cluster. In the control that backup has the right key.
Cause: crates/backup/src/restore.rs took a place that had not changed since `--prepare` for the case of a lost cluster.
"""

from finding import CONTROL, conclude
from proxy import minio
from rig import count, folder, main_bucket, need, new_bucket, put_rows, said, small, start_on_empty_folders, stop, tool

with minio() as gateway, small("--grace", "0s") as cluster, folder() as place:
    old, new, other, (node,) = main_bucket(cluster), new_bucket(gateway), new_bucket(gateway), cluster.nodes
    put_rows(cluster, "plant", 0, 10)
    need(not tool("backup", place, *old.flags()).returncode, "a backup")
    need(not any(tool("restore", place, "--prepare", *it.flags()).returncode for it in (new, other)), "step 1")
    put_rows(cluster, "plant", 10, 10)
    stop(cluster)
    need(bool(tool("backup", place, *old.flags()[:-1], old.secret_key if CONTROL else "a-wrong-key").returncode) != CONTROL, "the last backup's end")
    need(not tool("restore", place, "--accept-loss", *other.flags()).returncode, "the way out for a lost cluster")
    if (restored := tool("restore", place, *new.flags())).returncode:
        need(not CONTROL and "a later backup" in said(restored), "a refusal with its reason")
        need(not tool("backup", place, *old.flags()).returncode and not tool("restore", place, *new.flags()).returncode, "step 3 again")
    argv = node.entry["argv"]
    argv[argv.index("--store") + 1], argv[argv.index("--store-bucket") + 1] = new.url, new.name
    node.entry["env"] |= {"WINDLASS_STORE_ACCESS_KEY": new.access_key, "WINDLASS_STORE_SECRET_KEY": new.secret_key}
    start_on_empty_folders(cluster)
    rows = count(cluster, "plant")
conclude(rows != 20, f"the restore says {said(restored)!r}, and the new store has {rows} of 20 rows")
