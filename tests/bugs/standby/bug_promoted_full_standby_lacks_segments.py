"""A full standby that is promoted after a final drop has a database without segments. Its backups fail, and the old site empties itself and never rejoins.

Kind: outage
Promise: `promote` "takes over as of the last cut", and `rejoin` makes the superseded site a standby (docs/operate/standby.md)
Takes: two ordinary faults: the standby's disk is full, a final drop frees too little of it, and the primary is lost
Shows: always. In 0.8.0 the database is whole, and both commands succeed
Trigger: While the standby is full, the primary runs `database drop bulk --now` and is killed. The standby gets room and is promoted. The old site starts again
    and is told to rejoin. In the control the drop is without `--now`.
Expected: a backup, and a standby.
Got: "1 of the objects could not be copied". `rejoin` does not end, and the old site's problem is "the primary no longer has shard/…".
Cause: `delete_destroyed` (crates/standby/src/mirror/room.rs) deletes segments of the shown cut and records that nowhere. `promote` (mirror/take_over.rs) lays
    that cut out with the database still in it.
Siblings: bug_full_standby_deletes_segments_of_new_copy.py
"""

import os
import secrets
import shutil
import subprocess
import tempfile
import time

from finding import CONTROL, conclude
from rig import SMALL, attempt, site, sites

MIB, MIN_FREE, ROWS = 1 << 20, 64, 4096
os.environ["WINDLASS_STORE_MIN_FREE"] = f"{MIN_FREE}MiB"
FLAGS = (*SMALL, "--flush-interval", "1s", "--disk-cache", "1MiB")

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
            east.must("database", "drop", "bulk", *([] if CONTROL else ["--now"]))
            time.sleep(8)
            east.kill()
            filler.unlink()
            time.sleep(2)
            west.must("standby", "promote")
            west.await_role("primary")
            backup = west.command("backup", "kept")
            east.revive()
            east.await_role("superseded")
            said, problem = attempt(east, 12, "standby", "rejoin", "--of", west.url), east.standing().get("problem")
    finally:
        subprocess.run(["umount", "--lazy", disk], check=True)
conclude(backup.returncode != 0, f"the backup ended with {backup.returncode}. rejoin: {said.splitlines()[-1]}; the old site's problem: {problem}")
