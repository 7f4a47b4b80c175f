"""Once dated backups have filled their disk, no backup succeeds there again, though their period has ended or `--keep 0s` is given.

Kind: outage
Promise: O21 (a date stays "until a run finds it older than the period", and `0s` ends the keeping), O2
Takes: an ordinary fault: the backup's disk fills
Shows: always. 0.8.0 has it too
Trigger: The cluster holds one table of 1 MB at a time, and each is backed up with `--keep 30d` to a disk of 12 MiB, until a run fails for space. The
    operator then runs the backup with `--keep 1s`, and with `--keep 0s`. One backup needs under a quarter of the disk. In the control that has 64 MiB.
Cause: crates/backup/src/take.rs drops dates only in `finish`, after all that is new has been copied, and `Run::resume` begins by writing
    `index2.partial`. So a run needs room before it frees any. No other command drops a date, and dates share their files, so none can be deleted by hand.
Siblings: the same if the period merely runs out, or under a bucket's quota. The failed run's half-written file also stays.
"""

import subprocess
import time

from cluster import wait_for
from finding import CONTROL, conclude
from rig import base, command, flush, folder, must, need, said, small
from rigs import rig_of

rig_of("store").with_own_mounts()

with folder() as disk, small("--grace", "0s", "--flush-interval", "1s") as cluster:
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={64 if CONTROL else 12}m", "tmpfs", disk], check=True)
    try:
        place, bucket = disk / "plant", base.main_bucket(cluster)

        def has_one_table() -> bool:
            """Otherwise the last backup and the next may not fit together, whatever is dropped."""
            time.sleep(0.1)
            sizes = bucket.sizes()
            return sum(sizes.get(key, 0) for key in bucket.segments() + bucket.slots()) < 1.5e6

        for number in range(13):
            base.put_noise(cluster, "plant", f"t{number}", 2500)
            flush(cluster)
            if number:
                must(cluster, "table", "drop", "--db", "plant", f"t{number - 1}", "--now")
            wait_for("the dropped table and the WAL to go", has_one_table)
            if (done := command(cluster, "backup", place, "--keep", "30d")).returncode:
                break
        need(("No space" in said(done)) != CONTROL, "a full disk")
        time.sleep(3)
        for period in ("1s", "0s", "0s"):
            done = command(cluster, "backup", place, "--keep", period)
        dates = len(must(cluster, "backup", place, "--list").split())
    finally:
        subprocess.run(["umount", disk], check=True)
conclude(done.returncode != 0, f"after `--keep 0s` the place has {dates} dates, and the backup says: {said(done)}")
