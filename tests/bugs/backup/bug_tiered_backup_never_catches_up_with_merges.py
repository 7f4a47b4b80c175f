"""A two-tier cluster that keeps no past cannot be backed up if it merges a segment during each listing of its segment store.

Kind: outage
Promise: O1, "A backup is taken while the cluster runs"
Takes: plain use under --undo-window 0s, with a segment store that takes long to list
Shows: always, since the proxy picks the moments. 0.8.0 has it too
Trigger: During each of the backup's listings, a row is flushed and merged, and the replaced segments get 3 s to go. In the control it is only flushed.
Cause: crates/backup/src/tiers.rs takes another snapshot of the main bucket for each miss, 20 times, and nothing keeps the segments that one needs.
"""

import itertools
import time
from urllib.parse import parse_qs, urlsplit

from finding import CONTROL, conclude
from network import call
from proxy import Request, minio
from rig import Bucket, command, flush, folder, need, new_bucket, put_rows, said, small

with minio() as gateway, folder() as place:
    far = new_bucket(gateway)
    with small("--undo-window", "0s", "--flush-interval", "1s", "--grace", "0s", segment_store=far) as cluster:
        numbers = itertools.count(100)
        put_rows(cluster, "plant", 0, 100)
        flush(cluster)

        def rule(request: Request) -> bytes:
            if parse_qs(urlsplit(request.target).query).get("prefix") != ["shard/"]:
                return request.forward()
            reply, before, deadline = request.forward(), set(far.keys("shard/")), time.monotonic() + 3
            put_rows(cluster, "plant", next(numbers), 1)
            flush(cluster)
            while not CONTROL and before & set(far.keys("shard/")) and time.monotonic() < deadline:
                call(cluster, cluster.nodes[0], "POST", "/api/node/compact", "", 60)
                time.sleep(0.2)
            return reply

        gateway.rule = rule
        backup = command(cluster, "backup", place, *Bucket(gateway.url, far.access_key, far.secret_key, far.name).flags("segment-store"))
        need(next(numbers) > 100, "the backup lists through the proxy")
        verified = command(cluster, "verify", "--backup", place).returncode
conclude(bool(backup.returncode or verified), f"the backup says {said(backup)[-150:]!r} after {next(numbers) - 101} listings, and verify exits with {verified}")
