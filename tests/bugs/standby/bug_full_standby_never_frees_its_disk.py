"""A standby whose disk has filled never follows again, though the database that filled it has been dropped for good at the primary.

Kind: outage
Promise: SB5, a standby "catches up by itself"; S9, below `--min-free` "a drop frees space"
Takes: an ordinary fault: the standby's disk falls below `--min-free`
Shows: 3 of 3
Trigger: The standby holds a database of 40 MiB, and its disk is then 4 MiB short. The database is dropped with `--now`. In the control the disk has 4 MiB to
    spare.
Cause: The drop reaches a standby only in a cut, whose entries and manifests are first put under `site/` (crates/standby/src/mirror/follow.rs:136, :183).
    Those keys are not vital, so the store refuses them, as it does the cut's slots. The sweep deletes nothing until a later cut has come
    (mirror/sweep.rs:100).
Siblings: Rows that were erased stay readable there, and revoked tokens valid, for as long. By reading, a standby that has been away and lacks room for both
    the old and the compacted segments sticks likewise, though the primary's data would fit. Only more disk, or a new standby, ends it.
"""

import os
import secrets
import shutil
import subprocess
import tempfile
import time

from finding import CONTROL, conclude
from rig import SMALL, column, site

MIB, MIN_FREE = 1 << 20, 64
os.environ["WINDLASS_STORE_MIN_FREE"] = f"{MIN_FREE}MiB"
FLAGS = (*SMALL, "--flush-interval", "1s", "--disk-cache", "1MiB")

with tempfile.TemporaryDirectory() as disk, site(*FLAGS, nodes=1) as east:
    east.save("plant", "t v=1i 1")
    for first in range(0, 40 * 1024, 1024):
        east.save("bulk", "\n".join(f't v="{secrets.token_urlsafe(1024)}" {n}' for n in range(first, first + 1024)))
    east.ask("POST", "/api/node/flush")
    east.ask("POST", "/api/node/compact")
    time.sleep(3)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=256m", "tmpfs", disk], check=True)
    tempfile.tempdir = disk
    try:
        with site(*FLAGS, number=1, nodes=1, of=east) as west:
            west.catch_up()
            (west.folder / "filler").write_bytes(bytes(shutil.disk_usage(disk).free - (MIN_FREE + (4 if CONTROL else -4)) * MIB))
            time.sleep(2)
            east.must("database", "drop", "bulk", "--now")
            deadline = time.monotonic() + 40
            while isinstance(west.sql("bulk", "SELECT count(*) FROM t"), list) and time.monotonic() < deadline:
                time.sleep(1)
            east.save("plant", "t v=2i 2")
            # The database is hidden before its room is free, so only a later row shows that the standby follows again.
            while column(west, "plant", "t") != [1, 2] and time.monotonic() < deadline + 4:
                time.sleep(1)
            found, dropped, standing = column(west, "plant", "t"), west.sql("bulk", "SELECT count(*) AS n FROM t"), west.standing()
    finally:
        subprocess.run(["umount", "--lazy", disk], check=True)
conclude(
    isinstance(dropped, list) or found != [1, 2],
    f"the dropped database gives {dropped} and the other {found}. The lag is {standing['lag_seconds']} s, and the problem: {standing['problem']}",
)
