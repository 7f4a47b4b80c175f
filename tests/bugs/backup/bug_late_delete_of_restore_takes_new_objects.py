"""One delete of a restore into an unfinished bucket lands late, and takes entries and slots of the cluster that runs there by then.

Kind: loss
Promise: P1. "A put or delete may have been applied, or may yet be" (crates/blob)
Takes: one fault (a request to the store is some seconds late), after a restore that was left unfinished
Shows: always
Trigger: A restore of the newer of two backups fails just before its end. The older is then restored into that bucket, which deletes what only the newer
    had. A gateway before MinIO answers that with 504, and passes it on only when the restore has been refused, or once a node has taken writes.
    In the control it passes it on at once.
Expected: The restore does not finish before that request has ended, and the cluster keeps every acknowledged row.
Cause: crates/backup/src/restore.rs deletes the `stale` keys, and `Bucket::retry` sends that again while the first is in doubt. The cluster then puts those keys.
"""

from cluster import wait_for
from finding import CONTROL, conclude
from proxy import Request, minio
from rig import Bucket, count, folder, kill, need, new_bucket, put_rows, said, small, start_on_empty_folders, tool

TIMED_OUT = b"HTTP/1.1 504 Gateway Timeout\r\nContent-Length: 0\r\n\r\n"
DENIED = b"<Error><Code>AccessDenied</Code><Message>Access Denied.</Message></Error>"


def deny_the_end(request: Request) -> bytes:
    if request.method == "PUT" and request.target.endswith("/cluster/restored"):
        return b"HTTP/1.1 403 Forbidden\r\nContent-Type: application/xml\r\nContent-Length: %d\r\n\r\n%s" % (len(DENIED), DENIED)
    return request.forward()


def hold_one_delete(request: Request) -> bytes:
    if "?delete" in request.target and b"wal/" in request.body and not late:
        late.append(request)
        if CONTROL:
            request.forward()
        return TIMED_OUT
    return request.forward()


def run_on(cluster, first: int) -> None:
    start_on_empty_folders(cluster)
    for number in range(first, first + 10):
        put_rows(cluster, "plant", number, 1)


with minio() as gateway, folder() as older, folder() as newer:
    bucket, late = new_bucket(gateway), []
    through_gateway = Bucket(gateway.url, bucket.access_key, bucket.secret_key, bucket.name).flags()
    with small(store=bucket) as cluster:
        put_rows(cluster, "plant", 0, 3)
        kill(cluster)
        need(tool("backup", older, *bucket.flags()).returncode == 0, "a backup")
        run_on(cluster, 3)
        kill(cluster)
        need(tool("backup", newer, *bucket.flags()).returncode == 0, "a backup")
        bucket.delete(*bucket.keys())
        gateway.rule = deny_the_end
        need(tool("restore", newer, *through_gateway).returncode != 0, "an unfinished restore")
        gateway.rule = hold_one_delete
        restore = tool("restore", older, *through_gateway)
        need(late and (restore.returncode == 0 or not CONTROL and "a delete got no answer" in said(restore)), "a restore that deletes")
        if restore.returncode != 0:
            need(tool("restore", older, *through_gateway).returncode != 0, "the next run to be refused too")
            late.pop().forward()
            need(tool("restore", older, *through_gateway).returncode == 0, "the restore to finish once that request has ended")
        run_on(cluster, 100)
        kill(cluster)
        for request in [] if CONTROL else late:
            request.forward()
        [node] = cluster.nodes
        node.wipe()
        node.start()
        wait_for("the node", lambda: node.ready() or not node.alive())
        shown = count(cluster, "plant") if node.alive() else None
conclude(shown != 13, f"the database shows {shown} of its 13 rows")
