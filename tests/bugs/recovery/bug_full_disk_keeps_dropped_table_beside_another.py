"""On a full store, `table drop --now` frees nothing if another table of the database was written at the same time, so every write stays refused.

Kind: outage
Promise: S9, below `--min-free` "a drop frees space"; docs/operate/store.md, "Disk trouble": "Drop a table"
Takes: an ordinary fault: a full disk
Shows: always. 0.8.0 frees nothing either
Trigger: A table of one row and then one of 38 MiB are written, and flushed together. The disk falls 4 MiB below `--min-free`, and the large one is dropped.
    In the control it has the database to itself.
Cause: Its first segment also holds the small table, so `reclaim` in crates/shard/src/reclaim.rs must rewrite that. The store refuses a new key of over 64 bytes,
    however much that would free.
Siblings: bug_full_disk_keeps_segments_behind_a_shared_one.py is fixed. By reading, the same for `field drop --now`,
    `delete --now`, `retain --now` and expiry.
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
        with small("--disk-cache", "1MiB", "--flush-interval", "2s") as cluster:
            bucket, node = main_bucket(cluster), cluster.nodes[0]
            base.save(cluster, node, "other", "t v=0i 0")
            base.save(cluster, node, "other" if CONTROL else "plant", "meter v=1i 0")
            for first in range(0, 40_000, 4000):
                lines = [f'debug v="{os.urandom(500).hex()}" {n}' for n in range(first, first + 4000)]
                base.save(cluster, node, "plant", "\n".join(lines))
            flush(cluster)
            time.sleep(4)
            # It stays short however much of the past and the WAL the store frees.
            (disk / "filler").write_bytes(bytes((DISK - TABLE - MIN_FREE + 4) * MIB - next(disk.rglob("reserve")).stat().st_size))
            # An idle janitor asks for the room only twice a minute.
            must(cluster, "database", "create", "nudge")
            time.sleep(4)
            before = stored()
            must(cluster, "table", "drop", "--db", "plant", "debug", "--now")
            began, status = time.monotonic(), 0
            while (status != 204 or stored() > 30) and time.monotonic() < began + 40:
                status = cluster.write("other", "t v=1i 1")
                time.sleep(0.5)
            waited, after = time.monotonic() - began, stored()
    finally:
        subprocess.run(["umount", "--lazy", disk], check=True)
conclude(status != 204 and after > 30, f"{waited:.0f} s after the drop a write gets {status}. Of {before} MiB of segments {after} are left")
