"""One delete of `repair --accept-loss` lands late, and takes a slot with rows that have been acknowledged since.

Kind: loss
Promise: P1, O12: only the rows that a repair names are given up. "A put or delete may have been applied, or may yet be" (crates/blob)
Takes: several faults (the log's end is lost, and one request of the repair is some seconds late)
Shows: always
Trigger: The lost entries had begun a stream's next generation, so the repair deletes its slots. A gateway before MinIO answers those deletes with 504 at
    first, and passes them on only once the node runs again and has taken writes. The node is then killed. In the control it passes them on at once.
Expected: The database shows every row that was acknowledged after the repair.
Cause: `fill` in crates/repair/src/lost_end.rs passes over IDs but not generations, so the next writer puts the very same keys.
Siblings: `leave_to_a_rebuild` deletes a manifest that is put again at once. bug_late_delete_of_repair_takes_new_rows.py
"""

from finding import CONTROL, conclude
from proxy import Request, minio
from rig import Bucket, count, kill, need, new_bucket, put_rows, small, start_on_empty_folders, tool

TIMED_OUT = b"HTTP/1.1 504 Gateway Timeout\r\nContent-Length: 0\r\n\r\n"


def hold_first_tries(request: Request) -> bytes:
    what = request.target.encode() + request.body
    if (request.method == "DELETE" or "?delete" in request.target) and b"wal/" in what and what not in late:
        late[what] = request
        if CONTROL:
            request.forward()
        return TIMED_OUT
    return request.forward()


with minio() as gateway:
    bucket, late = new_bucket(gateway), {}
    with small(store=bucket) as cluster:
        put_rows(cluster, "plant", 0, 3)
        kill(cluster)
        kept = bucket.keys("catalog/log/")
        start_on_empty_folders(cluster)
        for number in range(3, 10):
            put_rows(cluster, "plant", number, 1)
        kill(cluster)
        bucket.delete(*[key for key in bucket.keys("catalog/log/") if key not in kept])
        gateway.rule = hold_first_tries
        repair = tool("repair", "--accept-loss", *Bucket(gateway.url, bucket.access_key, bucket.secret_key, bucket.name).flags())
        need(repair.returncode == 0 and late, "the repair to delete slots")
        start_on_empty_folders(cluster)
        need(count(cluster, "plant") == 3, "the older rows")
        for number in range(100, 110):
            put_rows(cluster, "plant", number, 1)
        kill(cluster)
        for request in [] if CONTROL else late.values():
            request.forward()
        start_on_empty_folders(cluster)
        shown = count(cluster, "plant")
        checked = tool("verify", *bucket.flags()).returncode
conclude((shown, checked) != (13, 0), f"the database shows {shown} of its 13 rows, and `verify` exits with {checked}")
