"""The audit trail tells of an `INSERT` whose write has failed as of any other.

Kind: wrong
Promise: "a request that was refused has none" (docs/operate/securing.md)
Takes: an ordinary fault: a write that fails after its statement was checked
Shows: always
Trigger: The store is 4 MiB short of `--min-free`, and so takes entries but no rows. In the control it has 4 MiB to spare.
Cause: The deed is committed before the rows are written (crates/statements/src/lib.rs), and nothing follows it.
"""

import os
import shutil
import subprocess
import tempfile
import time
from pathlib import Path

from finding import CONTROL, conclude
from rig import User, need, post, rows, small

MIB, MIN_FREE = 1 << 20, 64
os.environ["WINDLASS_STORE_MIN_FREE"] = f"{MIN_FREE}MiB"

with tempfile.TemporaryDirectory() as disk:
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=256m", "tmpfs", disk], check=True)
    tempfile.tempdir = disk
    try:
        with small("--disk-cache", "1MiB") as cluster:
            operator = User(cluster)
            need(operator.write("plant", 't note="first" 1') == 204, "a write")
            Path(disk, "filler").write_bytes(bytes(shutil.disk_usage(disk).free - (MIN_FREE + (4 if CONTROL else -4)) * MIB))
            time.sleep(2)
            status, _ = post(operator, "plant", "INSERT INTO t (time, note) VALUES (now(), repeat('long ', 50))")
            trail = [row["action"] for row in rows(operator, "plant", "SELECT action FROM system.audit WHERE action LIKE 'insert%'")]
    finally:
        subprocess.run(["umount", "--lazy", disk], check=True)
need((status == 200) == CONTROL, f"the INSERT got {status}")
conclude((trail == ["insert"]) != CONTROL, f"the INSERT got {status}, and the trail has {trail}")
