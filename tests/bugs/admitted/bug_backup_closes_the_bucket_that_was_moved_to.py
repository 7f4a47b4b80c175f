"""If two buckets were prepared from one place, a backup after the finished move closes the new bucket, and no node starts on it.

Kind: outage
Promise: Backups close the old bucket "from `--prepare` until the last restore" (docs/operate/backup.md)
Takes: plain use: a second store is tried during a move
Trigger: Two buckets are prepared, and the move is finished into the first. The cluster runs there, is stopped, and is backed up into the same place. In the
    control only one bucket is prepared. `--reopen` ends the outage.
Cause: `moving` holds only the name of the last prepared restore (crates/backup/src/moving.rs). It does not say which bucket is being left, so any bucket of
    the cluster whose mark differs from that name is closed.
Releases: 0.8.0 starts, since it closes no bucket.
Siblings: By reading, the same if the prepared bucket is emptied and restored in one run, or if a restored copy of the cluster is backed up into the place.
"""

from finding import CONTROL, conclude
from proxy import minio
from rig import folder, last_words, main_bucket, need, new_bucket, put_rows, small, starts, stop, tool

with minio() as gateway, small("--grace", "0s") as cluster, folder() as place:
    old, new, trial, (node,) = main_bucket(cluster), new_bucket(gateway), new_bucket(gateway), cluster.nodes
    put_rows(cluster, "plant", 0, 10)
    need(not tool("backup", place, *old.flags()).returncode, "a backup")
    for bucket in [new] if CONTROL else [new, trial]:
        need(not tool("restore", place, *bucket.flags(), "--prepare").returncode, "step 1")
    stop(cluster)
    need(not tool("backup", place, *old.flags()).returncode and not tool("restore", place, *new.flags()).returncode, "step 3")
    argv = node.entry["argv"]
    argv[argv.index("--store") + 1], argv[argv.index("--store-bucket") + 1] = new.url, new.name
    node.entry["env"] |= {"WINDLASS_STORE_ACCESS_KEY": new.access_key, "WINDLASS_STORE_SECRET_KEY": new.secret_key}
    need(starts(cluster), "step 4")
    put_rows(cluster, "plant", 10, 10)
    stop(cluster)
    need(not tool("backup", place, *new.flags()).returncode, "a backup of the new store")
    conclude(not starts(cluster), f"the node's last words on the new store: {last_words(cluster)}")
