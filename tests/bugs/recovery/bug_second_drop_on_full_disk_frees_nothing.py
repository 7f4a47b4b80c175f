"""On a full store, the drop of a large table frees nothing if a small one was dropped first, so every write stays refused.

Kind: outage
Promise: S9, below `--min-free` "a drop frees space"; docs/operate/store.md, "Disk trouble": "Drop a table"
Takes: an ordinary fault: a full disk
Shows: always. 0.8.0 frees nothing either
Trigger: Two small tables share a segment, and one of 38 MiB has its own. The disk falls 4 MiB below `--min-free`. One of the small tables is dropped,
    which does not help, and then the large one. In the control only the large one is.
Cause: `run` in crates/shard/src/reclaim.rs repeats a pass whose rewrite was refused with the same `seen`, and does not look for new erasures meanwhile. So
    the segments that the first pass had found to be wanted are never judged again.
Siblings: by reading, the same if a delete or an expiry was waiting for its rewrite when the disk filled.
"""

import os
import subprocess
import tempfile
import time

from finding import CONTROL, conclude
from rig import base, flush, folder, main_bucket, must, small

MIB, DISK, MIN_FREE, TABLE = 1 << 20, 560, 256, 38
os.environ["WINDLASS_STORE_MIN_FREE"] = f"{MIN_FREE}MiB"


def stored() -> int:
    return sum(bucket.sizes("shard/").values()) // MIB


with folder() as disk:
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={DISK}m", "tmpfs", disk], check=True)
    tempfile.tempdir = str(disk)
    try:
        with small("--disk-cache", "1MiB", "--flush-interval", "8s") as cluster:
            bucket, node = main_bucket(cluster), cluster.nodes[0]
            base.save(cluster, node, "other", "t v=0i 0")
            for first in range(0, 40_000, 4000):
                lines = [f'debug v="{os.urandom(500).hex()}" {n}' for n in range(first, first + 4000)]
                base.save(cluster, node, "plant", "\n".join(lines))
            flush(cluster)
            base.save(cluster, node, "plant", "\n".join(f"{table} v={n * n % 977}i {n}" for table in ("meter", "trial") for n in range(500)))
            flush(cluster)
            time.sleep(1)
            # It stays short however much of the past and the WAL the store frees.
            (disk / "filler").write_bytes(bytes((DISK - TABLE - MIN_FREE + 4) * MIB - next(disk.rglob("reserve")).stat().st_size))
            # An idle janitor asks for the room only twice a minute.
            must(cluster, "database", "create", "nudge")
            time.sleep(2)
            if not CONTROL:
                must(cluster, "table", "drop", "--db", "plant", "trial", "--now")
            time.sleep(5)
            before = stored()
            must(cluster, "table", "drop", "--db", "plant", "debug", "--now")
            began = time.monotonic()
            while stored() > 30 and time.monotonic() < began + 40:
                time.sleep(0.5)
            waited, after = time.monotonic() - began, stored()
    finally:
        subprocess.run(["umount", "--lazy", disk], check=True)
conclude(after > 30, f"{waited:.0f} s after the drop, {after} of {before} MiB of segments are left")
