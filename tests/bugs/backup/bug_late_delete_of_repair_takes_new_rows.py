"""One delete of `repair --accept-loss` lands late, and takes the manifest of a database that has been made since.

Kind: outage
Promise: P1, O12: only the rows that a repair names are given up. "A put or delete may have been applied, or may yet be" (crates/blob)
Takes: several faults (the log's end is lost, and one request of the repair is some seconds late)
Shows: always
Trigger: The lost entries had made a database, so the repair deletes its folder. A gateway before MinIO answers that delete with 504, and passes it on only
    once the node runs again and another database has been made. The repair's own second attempt succeeds at once. The node is then killed.
    In the control the gateway passes the delete on before it answers with 504.
Expected: The new database shows its acknowledged rows.
Got: Its queries fail, since its manifest is missing. No backup has that, so it takes another `repair --accept-loss`.
Cause: `Remains::delete` in crates/repair/src/lost_end/reshaped.rs deletes shard/DATABASE/SHARD/manifest, and the IDs of that database and shard are then given
    out again. A delete has no condition, and `Bucket::retry` sends it again while the first is in doubt.
Fix: Have the entries that fill the log skip the IDs that the remains show, as a promotion does with `SkipIds`, so that no key is used twice.
Siblings: The slots of a stream or generation that the lost entries began (`empty` in lost_end.rs), where a late delete would take the only copy of
    acknowledged rows. The landmarks of shards. blobs/late_delete_of_standby_destroys_the_new_primary has the same cause.
"""

from finding import CONTROL, conclude
from proxy import Request, minio
from rig import Bucket, count, flush, kill, let_the_wal_go, need, new_bucket, put_rows, small, start_on_empty_folders, tool

TIMED_OUT = b"HTTP/1.1 504 Gateway Timeout\r\nContent-Length: 0\r\n\r\n"


def hold_one_delete(request: Request) -> bytes:
    if (request.method == "DELETE" or "?delete" in request.target) and b"/manifest" in request.head + request.body and not late:
        late.append(request)
        if CONTROL:
            request.forward()
        return TIMED_OUT
    return request.forward()


with minio() as gateway:
    bucket, late = new_bucket(gateway), []
    with small(store=bucket) as cluster:
        put_rows(cluster, "plant", 0, 3)
        flush(cluster)
        kept = bucket.keys("catalog/log/")
        put_rows(cluster, "lost", 0, 3)
        flush(cluster)
        kill(cluster)
        bucket.delete(*[key for key in bucket.keys("catalog/log/") if key not in kept])
        gateway.rule = hold_one_delete
        repair = tool("repair", "--accept-loss", *Bucket(gateway.url, bucket.access_key, bucket.secret_key, bucket.name).flags())
        need(repair.returncode == 0, "the repair")
        start_on_empty_folders(cluster)
        put_rows(cluster, "new", 0, 100)
        flush(cluster)
        let_the_wal_go(cluster)
        kill(cluster)
        if late and not CONTROL:
            late[0].forward()
        start_on_empty_folders(cluster)
        shown = count(cluster, "new")
        tool("verify", *bucket.flags())
conclude(shown != 100, f"the new database shows {shown} of its 100 rows")
