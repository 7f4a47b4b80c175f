"""The past gives way, and says so, before the store refuses a write.

Kind: outage
Promise: "The past never takes more than the bundled store has left besides"
Takes: a small disk
Shows: always
Trigger: The same rows are overwritten until one and a half times the store's disk has been written. In the control a tenth of it is.
Expected: Every write is saved, and the coordinator logs that the past has been shortened.
Got: Without the store's word on its room, a day of the past fills the disk.
Cause: A guard against a fault that no release had.
"""

import os
import secrets
import subprocess
import tempfile
import time
from pathlib import Path

from finding import CONTROL, conclude
from rig import folder, small

os.environ["WINDLASS_STORE_MIN_FREE"] = "32MiB"
DISK_MIB = 320

with folder() as disk:
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={DISK_MIB}m", "tmpfs", disk], check=True)
    tempfile.tempdir = str(disk)
    try:
        with small("--flush-interval", "1s", "--disk-cache", "8MiB") as cluster:
            statuses = []
            # Each write has about a mebibyte that cannot be compressed.
            for _ in range(DISK_MIB // 10 if CONTROL else DISK_MIB * 3 // 2):
                statuses.append(cluster.write("plant", "\n".join(f't v="{secrets.token_urlsafe(768)}" {n}' for n in range(1, 1025))))
                time.sleep(0.08)
            warnings = Path(cluster.nodes[0].entry["log"]).read_text().count("the past has been shortened")
    finally:
        subprocess.run(["umount", "--lazy", disk], check=True)
refused = sum(status != 204 for status in statuses)
conclude(refused > 0 or (warnings == 0) != CONTROL, f"{refused} of {len(statuses)} writes failed, and the past was shortened {warnings} times")
