"""Once the bundled store is full, `table drop --now` never frees anything, so the documented remedy fails and every write stays refused.

Kind: outage
Promise: S9, below `--min-free` "a drop frees space"; docs/operate/store.md, "Drop a table"; PA14, the past "is gone before a write is refused"
Takes: an ordinary fault: a full disk
Shows: 3 runs of 3
Trigger: The disk is 4 MiB below `--min-free`, and a table of 38 MiB is dropped with `--now`. In the control its database is.
Cause: Before a manifest is replaced, its last version is put into the past, and a full store is to end the past instead (crates/shard/src/past/keep.rs:32).
    But `is_full` looks for ": 507 " in the error's text (crates/blob/src/bucket.rs:54), and a put of up to 2 MiB goes by a write channel, whose refusal says
    only "StorageFull" (crates/store/src/front/writes.rs:76). So the put is tried for ever, and no segment is unlisted.
Siblings: By reading, the same for `retain --now`, a delete of whole segments, and rows that expire; and for a small reel and a stream's closing
    (crates/stream/src/writer/trim/pack.rs:74, :95). With that mended, the segments may still wait 30 minutes: the new horizon lies after the drop, so no
    scrub is due (past/janitor.rs:80), and `may_lack_room` (:208) asks for no pass while the room stays 0.
"""

import os
import subprocess
import tempfile
import time

from finding import CONTROL, conclude
from rig import base, flush, folder, main_bucket, must, put_rows, small

MIB, DISK, MIN_FREE, TABLE = 1 << 20, 560, 256, 38
os.environ["WINDLASS_STORE_MIN_FREE"] = f"{MIN_FREE}MiB"


def stored() -> int:
    return sum(bucket.sizes("shard/").values()) // MIB


with folder() as disk:
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={DISK}m", "tmpfs", disk], check=True)
    tempfile.tempdir = str(disk)
    try:
        with small("--disk-cache", "1MiB", "--flush-interval", "2s") as cluster:
            bucket, filler = main_bucket(cluster), disk / "filler"
            put_rows(cluster, "plant", 0, 10)
            for first in range(0, 40_000, 4000):
                base.save(cluster, cluster.nodes[0], "bulk", "\n".join(f't v="{os.urandom(500).hex()}" {n}' for n in range(first, first + 4000)))
            flush(cluster)
            time.sleep(4)
            # It stays short however much of the past and the WAL the store frees.
            filler.write_bytes(bytes((DISK - TABLE - MIN_FREE + 4) * MIB - next(disk.rglob("reserve")).stat().st_size))
            # An idle janitor asks for the room only twice a minute.
            must(cluster, "database", "create", "other")
            time.sleep(4)
            before = stored()
            must(cluster, *(("database", "drop", "bulk") if CONTROL else ("table", "drop", "--db", "bulk", "t")), "--now")
            began, status = time.monotonic(), 0
            while (status != 204 or stored() > 30) and time.monotonic() < began + 30:
                status = cluster.write("plant", "t v=1i 1")
                time.sleep(0.5)
            waited, after = time.monotonic() - began, stored()
    finally:
        subprocess.run(["umount", "--lazy", disk], check=True)
conclude(status != 204 and after > 30, f"{waited:.0f} s after the drop a write gets {status}. Of {before} MiB of segments {after} are left")
