"""Once a backup has failed for lack of room, none succeeds in that place again, though the table that was too large has been dropped.

Kind: outage
Promise: O2: the run after a failed one goes on, and drops what the cluster no longer needs
Takes: an ordinary fault: the backup's disk fills
Shows: always. 0.8.0 has it too
Trigger: A small database is backed up to a disk of 8 MiB. Another of 12 MB is added, and the next backup fails. That database is dropped for good, the first
    gets 1 MB, and the backup runs three more times. In the control the disk has 64 MiB.
Cause: The failed run's copies belong to no backup, but `make_room` in crates/backup/src/take.rs removes them only if it has also found a date to drop.
Siblings: by reading, the same if a run is killed after `drop_expired` and before `remove_stale`.
"""

import subprocess

from finding import CONTROL, conclude
from rig import base, command, flush, folder, must, need, put_rows, said, small
from rigs import rig_of

rig_of("store").with_own_mounts()

with folder() as disk, small("--grace", "0s") as cluster:
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={64 if CONTROL else 8}m", "tmpfs", disk], check=True)
    try:
        place = disk / "plant"
        put_rows(cluster, "plant", 0, 10)
        must(cluster, "backup", place)
        for number in range(24):
            base.put_noise(cluster, "bulk", f"t{number}", 1250)
        need(("No space" in said(command(cluster, "backup", place))) != CONTROL, "a full disk")
        must(cluster, "database", "drop", "bulk", "--now")
        base.put_noise(cluster, "plant", "later", 2500)
        flush(cluster)
        base.let_the_wal_go(cluster)
        for _ in range(3):
            done = command(cluster, "backup", place)
        with folder() as fresh:
            must(cluster, "backup", fresh)
            size = sum(it.stat().st_size for it in fresh.rglob("*"))
        need(size < 4 << 20, "a backup that would fit")
    finally:
        subprocess.run(["umount", disk], check=True)
conclude(done.returncode != 0, f"a whole backup has {size / 1e6:.1f} MB, and this one says: {said(done)}")
