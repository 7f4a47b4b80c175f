"""While the segment store is away, the past fills the bundled store's disk and is never shortened, so writes are refused long before `--segment-backlog`.

Kind: outage
Promise: PA14, the past "is gone before a write is refused"; S41, three times `--segment-backlog` for each node is room enough; S15
Takes: an ordinary fault: an outage of the segment store
Shows: 3 runs of 3
Trigger: One mebibyte of rows is overwritten again and again, on a disk with room for four times the backlog's bound. In the control the segment store stays.
Cause: Reels and segments then go to the main bucket. Reels, and segments that a merge has replaced, count towards no backlog and are never moved
    (crates/shard/src/tiers.rs:175). The janitor takes both to be in the segment store (past/janitor.rs:458, :461), so it sees no shortage.
Siblings: By reading, a segment store that is only slow, and the day of the past that is in the main bucket when two tiers are turned on. They stay there
    after the outage.
"""

import os
import secrets
import subprocess
import tempfile
import time

from finding import CONTROL, conclude
from network import call
from proxy import GATEWAY_503, SPARE_BUCKET, minio
from rig import Bucket, folder, main_bucket, small

os.environ["WINDLASS_STORE_MIN_FREE"] = "32MiB"
FLAGS = ("--flush-interval", "1s", "--disk-cache", "8MiB", "--segment-backlog", "32MiB")


def overwrite() -> bool:
    time.sleep(0.15)
    return cluster.write("plant", "\n".join(f't v="{secrets.token_urlsafe(768)}" {n}' for n in range(1, 1025))) == 204


with minio() as gateway, folder() as disk:
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=176m", "tmpfs", disk], check=True)
    tempfile.tempdir = str(disk)
    try:
        with small(*FLAGS, segment_store=Bucket(gateway.url, gateway.access_key, gateway.secret_key, SPARE_BUCKET)) as cluster:
            if not CONTROL:
                gateway.rule = lambda _: GATEWAY_503
            saved = next((n for n in range(140) if not overwrite()), 140)
            full = [it for it in call(cluster, cluster.stores[0], "GET", "/metrics")[1].splitlines() if it.startswith("windlass_store_full_refusals")]
            bucket = main_bucket(cluster)
            held = {it: sum(bucket.sizes(it).values()) >> 20 for it in ("past/", "shard/", "wal/")}
            metrics = call(cluster, cluster.nodes[0], "GET", "/metrics")[1].splitlines()
            figures = [it for it in metrics if it.startswith(("windlass_segment_backlog_bytes", "windlass_past_shortenings"))]
    finally:
        subprocess.run(["umount", "--lazy", disk], check=True)
conclude(saved < 140 and held["past/"] > 32, f"{saved} of 140 writes were saved. The main bucket has these MiB: {held}; {figures + full}")
