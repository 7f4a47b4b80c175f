"""Once a merge has begun on a full store, no drop in that shard frees anything, so every write stays refused until its node restarts.

Kind: outage
Promise: S9, below `--min-free` "a drop frees space"; docs/operate/store.md, "Disk trouble": "Drop a table"
Takes: an ordinary fault: a full disk
Shows: always. 0.8.0 frees nothing either
Trigger: The disk falls 4 MiB below `--min-free`. The database's only table, of 38 MiB, is dropped once its idle shard has begun to merge, which is ten flush
    intervals later. In the control it is dropped before that.
Cause: `compact` in crates/shard/src/compact.rs holds `Tenure::compacting` while `Tenure::store` tries the refused put for ever. `reclaim` needs that lock to
    unlist a segment.
Siblings: a disk that fills under writes mostly has a routine merge in that state. `retain --now` and `delete --now` of all rows then free nothing either.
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
            for first in range(0, 40_000, 4000):
                lines = [f'debug v="{os.urandom(500).hex()}" {n}' for n in range(first, first + 4000)]
                base.save(cluster, node, "plant", "\n".join(lines))
                if first == 20_000:
                    flush(cluster)
            flush(cluster)
            time.sleep(4)
            # It stays short however much of the past and the WAL the store frees.
            (disk / "filler").write_bytes(bytes((DISK - TABLE - MIN_FREE + 4) * MIB - next(disk.rglob("reserve")).stat().st_size))
            # An idle janitor asks for the room only twice a minute.
            must(cluster, "database", "create", "nudge")
            time.sleep(2 if CONTROL else 19)
            before = stored()
            must(cluster, "table", "drop", "--db", "plant", "debug", "--now")
            began, status = time.monotonic(), 0
            while (status != 204 or stored() > 30) and time.monotonic() < began + 30:
                status = cluster.write("other", "t v=1i 1")
                time.sleep(0.5)
            waited, after = time.monotonic() - began, stored()
    finally:
        subprocess.run(["umount", "--lazy", disk], check=True)
conclude(status != 204 and after > 30, f"{waited:.0f} s after the drop a write gets {status}. Of {before} MiB of segments {after} are left")
