"""In the folder where `up` runs, `--store-bucket OTHER` is ignored, so `repair --accept-loss` that is meant for a copy gives up rows of the live cluster.

Kind: loss
Promise: O12
Takes: operator's slip
Shows: always
Trigger: an `up` cluster on MinIO has lost a segment, of which a backup has a copy. The backup is restored into a second bucket of that MinIO, and
    `repair --accept-loss --store-bucket SECOND` is run in the cluster's folder, with no --store. The control adds --store and the keys.
Expected: the command acts on the bucket that it is given, or is refused. `repair --backup` then mends the live cluster.
Got: it gives the live cluster's segment up, and says nothing of the flag. The backup's copy is never asked for again, and 0 of 100 rows are left.
Cause: src/bucket.rs:37. Without --store, every other flag of the store is dropped in favour of cluster.json.
Siblings: `backup`, `restore`, `verify`, `catalog` and `stores` take the flags in the same way, and drop --store-region and --store-ca too.
"""

from finding import CONTROL, conclude
from proxy import minio
from rig import command, count, flush, folder, let_the_wal_go, must, new_bucket, put_rows, small, start_on_empty_folders, stop

ROWS = 100

with minio() as gateway, folder() as place:
    live, second = new_bucket(gateway), new_bucket(gateway)
    with small(store=live) as cluster:
        put_rows(cluster, "plant", 0, ROWS)
        flush(cluster)
        let_the_wal_go(cluster)
        must(cluster, "backup", place)
        must(cluster, "restore", place, *second.flags())
        stop(cluster)
        live.delete(*live.segments())
        command(cluster, "repair", "--accept-loss", *(second.flags() if CONTROL else ["--store-bucket", second.name]))
        must(cluster, "repair", "--backup", place)
        start_on_empty_folders(cluster)
        rows = count(cluster, "plant", seconds=30)
conclude(rows != ROWS, f"the live cluster has {rows} of {ROWS} rows")
