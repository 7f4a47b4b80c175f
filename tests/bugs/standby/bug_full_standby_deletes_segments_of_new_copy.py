"""A full standby deletes its only copy of rows that the primary still has in a restored database. A promotion then loses them, however old they are.

Kind: loss
Promise: "The standby has every write that was acknowledged more than `lag_seconds` ago", and `promote` "takes over as of the last cut" (docs/operate/standby.md);
    a final drop "does not reach … databases that were restored earlier" (docs/use/past.md)
Takes: a rare combination: the standby's disk is full, a database is replaced by a restored copy, and the primary is lost
Shows: always. Release 0.8.0 keeps the rows
Trigger: While the standby is full, the primary runs `restore --db bulk --as mended` and `database drop bulk --now`. The primary is lost, and the standby gets
    room and is promoted. In the control `bulk` is not dropped.
Expected: the rows under one of the two names.
Got: `mended` is unknown, and queries of `bulk` fail for want of its segments.
Cause: `delete_destroyed` (crates/standby/src/mirror/room.rs) spares only the segments that other databases list in the shown cut. A copy that was restored
    after that cut shares them too, and is only in the offered one.
Siblings: By reading, the same after `restore --table`. It deletes again every 3 s, also what a round has meanwhile fetched for the copy.
"""

import os
import secrets
import shutil
import subprocess
import tempfile
import time

from finding import CONTROL, conclude
from rig import SMALL, need, site, sites

MIB, MIN_FREE, ROWS = 1 << 20, 64, 4096
os.environ["WINDLASS_STORE_MIN_FREE"] = f"{MIN_FREE}MiB"
FLAGS = (*SMALL, "--flush-interval", "1s", "--disk-cache", "1MiB")
COUNT, WHOLE = "SELECT count(*) AS n FROM t WHERE length(v) > 9", [{"n": ROWS}]

with tempfile.TemporaryDirectory() as disk, site(*FLAGS, nodes=1) as east:
    for first in range(0, ROWS, 1024):
        east.save("bulk", "\n".join(f't v="{secrets.token_urlsafe(1024)}" {n}' for n in range(first, first + 1024)))
    east.ask("POST", "/api/node/flush")
    east.ask("POST", "/api/node/compact")
    time.sleep(3)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=192m", "tmpfs", disk], check=True)
    tempfile.tempdir = disk
    try:
        with site(*FLAGS, number=1, nodes=1, of=east) as west:
            west.catch_up()
            filler = west.folder / "filler"
            filler.write_bytes(bytes(shutil.disk_usage(disk).free - (MIN_FREE - 16) * MIB))
            time.sleep(2)
            east.save("plant", "t v=1i 1")
            sites.wait_for("the standby to be full", lambda: "StorageFull" in (west.standing().get("problem") or ""))
            east.must("restore", "--db", "bulk", "--at", sites.rfc3339(time.time() - 1), "--as", "mended")
            if not CONTROL:
                east.must("database", "drop", "bulk", "--now")
            time.sleep(8)
            need(east.sql("mended", COUNT) == WHOLE, "the primary to have the rows")
            east.kill()
            filler.unlink()
            time.sleep(2)
            print(west.must("standby", "promote"))
            west.await_role("primary")
            found = {db: west.query(db, COUNT)[1] for db in ("mended", "bulk")}
    finally:
        subprocess.run(["umount", "--lazy", disk], check=True)
conclude(WHOLE not in found.values(), f"of {ROWS} rows, the promoted site has {found}")
