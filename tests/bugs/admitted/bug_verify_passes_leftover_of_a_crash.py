"""If a segment's owner crashed before it marked that for the past, `verify --quick` passes its loss, and `verify` its damage.

Kind: wrong
Promise: PA15, "A lost object of the past is noticed"; O8, "What is missing is an error"
Takes: a crash just after a merge or a rewrite, and one lost or damaged object
Shows: always
Trigger: 40 rows of a segment are deleted, which rewrites it, and the node is killed while the store holds up its marker. In turn that segment is lost and
    damaged. In the control it is left alone.
Cause: crates/repair/src/kept.rs read the kept manifests only without `--quick`, and asked of a segment with no marker only whether it was there.
Siblings: bug_verify_passes_lost_segment_without_marker.py. A split leaves such segments too.
"""

import threading

from finding import CONTROL, conclude
from proxy import Request, minio
from rig import Bucket, command, flush, kill, let_the_wal_go, listed, must, need, new_bucket, put_rows, quiet_moment, said, small

with minio() as gateway:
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
        _, (segment,) = quiet_moment(), listed(cluster, "plant")
        gateway.rule = rule
        must(cluster, "delete", "--db", "plant", "t", "--stop", "2024-01-01T00:00:40Z")
        need(is_held.wait(60), "a rewrite")
        kill(cluster)
        is_over.set()
        need(not bucket.keys("past/1/replaced/"), "no marker")
        body, passed = bucket.copies([segment])[segment], []
        faults = {"lost": lambda: bucket.delete(segment), "damaged": lambda: bucket.put(segment, body[:20] + bytes(20) + body[40:])}
        for fault, flags in ("lost", ["--quick"]), ("damaged", []):
            if not CONTROL:
                faults[fault]()
            verify = command(cluster, "verify", *flags)
            need(not CONTROL or not verify.returncode, "a sound bucket")
            passed += [fault] * (not CONTROL and segment not in said(verify))
        need(command(cluster, "repair", "--accept-loss").returncode == command(cluster, "verify").returncode == 0, "a repair that gives it up")
conclude(bool(passed), f"verify does not name {segment} when it is: {passed}")
