"""`verify` and `repair --backup` call a bucket sound that has lost a segment of the past, if its owner crashed before it marked that.

Kind: wrong
Promise: PA15, "A lost object of the past is noticed"; O8, "What has a good copy is mended from it"
Takes: a crash just after a merge or a rewrite, and one lost object
Shows: always
Trigger: A segment is backed up. 40 of its rows are deleted, which rewrites it, and the node is killed while the store holds up its marker. The store then loses
    that segment. A repair without the backup must give it up for good, and one with it must put it back. In the control nothing is lost.
Cause: crates/shard/src/audit/kept.rs went by the markers alone, and a successor marks only what it finds stored.
"""

import threading

from finding import CONTROL, conclude
from proxy import Request, minio
from rig import Bucket, ask, command, flush, folder, kill, let_the_wal_go, listed, must, need, new_bucket, put_rows, quiet_moment, said, small, starts

with minio() as gateway, folder() as place:
    bucket, is_held, is_over = new_bucket(gateway), threading.Event(), threading.Event()

    def rule(request: Request) -> bytes:
        if request.method == "PUT" and "/replaced/" in request.key and not is_over.is_set():
            is_held.set()
            is_over.wait(60)
            return b""
        return request.forward()

    with small("--grace", "0s", "--flush-interval", "1s", store=Bucket(gateway.url, bucket.access_key, bucket.secret_key, bucket.name)) as cluster:
        put_rows(cluster, "plant", 0, 100)
        flush(cluster)
        let_the_wal_go(cluster)
        moment, (segment,) = quiet_moment(), listed(cluster, "plant")
        must(cluster, "backup", place)
        gateway.rule = rule
        must(cluster, "delete", "--db", "plant", "t", "--stop", "2024-01-01T00:00:40Z")
        need(is_held.wait(60), "a rewrite")
        kill(cluster)
        is_over.set()
        need(not bucket.keys("past/1/replaced/"), "no marker")
        if not CONTROL:
            bucket.delete(segment)
        damaged, verify = bucket.copies(bucket.keys()), command(cluster, "verify")
        is_named = verify.returncode == 0 if CONTROL else segment in said(verify)
        is_given_up = command(cluster, "repair", "--accept-loss").returncode == command(cluster, "verify").returncode == 0
        bucket.delete(*bucket.keys())
        bucket.put_back(damaged)
        must(cluster, "repair", "--backup", place)
        need(starts(cluster), "a start")
        is_restored = not command(cluster, "restore", "--db", "plant", "--at", moment, "--as", "copy").returncode
        rows = len(ask(cluster, "copy", "SELECT v FROM t", 3) or []) if is_restored else None
conclude(
    not (is_named and is_given_up and rows == 100),
    f"verify is right: {is_named}; a repair can give the segment up: {is_given_up}; after one from the backup a restore has {rows} of 100 rows",
)
