"""After a restart, `verify` calls a sound bucket damaged for a whole undo window, and `repair` asks for consent to lose rows.

Kind: wrong
Promise: O11, `verify` exits with 1 naming what is wrong and the rows affected; PA12, what only cuts before the horizon need is deleted
Takes: plain use: a shard changes its owner, and its sweep lists its folder while the coordinator deletes what has expired from the past
Shows: 3 of 3. It holds on 0.8.0
Trigger: A proxy holds the answer to the sweep's listing of segments until one of them has expired. The control holds nothing.
Cause: `list` (crates/shard/src/sweep.rs:280) lists segments and then markers. A segment that the janitor deletes in between, with its marker, passes for
    a leftover and is marked anew. `damage_of` (crates/shard/src/audit/kept.rs) takes every marker without a segment for a loss.
Siblings: `find` (crates/shard/src/forgotten.rs) lists in the same order. A scrub deletes marked segments too, at any time after a final erasure.
"""

import threading
import time

from cluster import up, wait_for
from finding import CONTROL, conclude
from proxy import BUCKET, Request, minio
from rig import Bucket, await_marker, command, compact, count, flush, listed, need, put_rows, said

# A sweep comes 30 s after its takeover.
WINDOW = 36

with minio() as gateway, up("--nodes", "1", *gateway.flags, "--", "--flush-interval", "2s", "--undo-window", f"{WINDOW}s", "--grace", "0s") as cluster:
    bucket = Bucket(gateway.direct_url, gateway.access_key, gateway.secret_key, BUCKET)
    put_rows(cluster, "plant", 0, 100)
    flush(cluster)
    [replaced] = listed(cluster, "plant")
    put_rows(cluster, "plant", 50, 100)
    flush(cluster)
    compact(cluster)
    await_marker(bucket, replaced)
    has_expired, was_listed, serves = threading.Event(), threading.Event(), threading.Event()

    def hold_listing(request: Request) -> bytes:
        reply = request.forward()
        if f"prefix={replaced.rsplit('/', 1)[0]}/" in request.target and replaced.encode() in reply and serves.is_set():
            was_listed.set()
            has_expired.wait(0 if CONTROL else 60)
        return reply

    cluster.nodes[0].stop()
    gateway.rule = hold_listing
    cluster.nodes[0].start()
    wait_for("the shard", lambda: cluster.query("plant", "SELECT * FROM t")[0] == 200)
    serves.set()
    marker = replaced.replace("shard/1/", "past/1/replaced/")
    wait_for("the replaced segment to expire", lambda: not bucket.keys(replaced) and not bucket.keys(marker), 90)
    has_expired.set()
    need(was_listed.is_set(), "a sweep before the segment expired")
    time.sleep(3)

    need(count(cluster, "plant") == 150, "all rows")
    verified = command(cluster, "verify")
    command(cluster, "repair")
    conclude(verified.returncode != 0 and replaced in said(verified), f"nothing was lost, and verify says: {said(verified)!r}")
