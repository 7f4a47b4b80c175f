"""If a move was put off after a backup of the stopped cluster, and its last backup then fails at once, the restore succeeds without the rows saved in between.

Kind: loss
Promise: O7, the documented move loses nothing; docs/operate/backup.md: a restore "after a backup that has failed" is refused
Takes: a backup that cannot close the bucket, a wrong key for the old store, and an operator who gives the restore all the same
Shows: always. 0.8.0 has it too
Trigger: A move is prepared, the node stops, and a backup finishes. The node is started on the old store again, saves more rows and stops. The last backup
    is refused by the store, and `restore` follows. In the control the backup in between is left out.
Cause: `restore` in crates/backup/src/restore.rs asks `has_failed_since` only if the place has not changed since `--prepare`, although the failed
    backup has removed its file from move/current/.
Siblings: By reading, the same with nodes of any release if the backup in between could not close the bucket, as with keys that only read.
"""

from cluster import up
from finding import CONTROL, conclude
from proxy import minio
from rig import count, folder, main_bucket, need, new_bucket, put_rows, said, start_on_empty_folders, stop, tool

flags = ("--nodes", "1", "--store-nodes", "1", "--", "--grace", "0s", "--memory", "2GiB")

with minio() as gateway, up(*flags) as cluster, folder() as place:
    old, new, (node,) = main_bucket(cluster), new_bucket(gateway), cluster.nodes
    put_rows(cluster, "plant", 0, 10)
    need(not tool("backup", place, *old.flags()).returncode and not tool("restore", place, "--prepare", *new.flags()).returncode, "step 1")
    stop(cluster)
    need(CONTROL or not tool("backup", place, *old.flags()).returncode, "the backup in between")
    # As if that backup could not close the bucket.
    old.delete("cluster/landmarks/moved")
    start_on_empty_folders(cluster)
    put_rows(cluster, "plant", 10, 10)
    stop(cluster)
    need(tool("backup", place, *old.flags()[:-1], "a-wrong-key").returncode, "a backup that fails")
    if (restored := tool("restore", place, *new.flags())).returncode:
        need(not tool("backup", place, *old.flags()).returncode and not tool("restore", place, *new.flags()).returncode, "step 3 again")
    argv = node.entry["argv"]
    argv[argv.index("--store") + 1], argv[argv.index("--store-bucket") + 1] = new.url, new.name
    node.entry["env"] |= {"WINDLASS_STORE_ACCESS_KEY": new.access_key, "WINDLASS_STORE_SECRET_KEY": new.secret_key}
    start_on_empty_folders(cluster)
    rows = count(cluster, "plant")
conclude(rows != 20, f"the restore says {said(restored)!r}, and the new store has {rows} of 20 rows")
