"""One write to a primary whose store is full stops all cuts, so the standby's lag grows with no `problem`, and `switch` is refused.

Kind: outage
Promise: docs/operate/standby.md: `status` gives "the `problem` if the standby is not following", and `switch` exchanges the roles. Its limits name only a full
    standby
Takes: an ordinary fault: the primary's disk falls below `--min-free`
Shows: always. 0.8.0 has it too
Trigger: The primary's disk is 4 MiB short, and one write gets 504. The standby has room, and every acknowledged row. The operator switches to it. In the
    control the disk has 4 MiB to spare.
Cause: The writer puts the refused slot again without end, so its stream never gives `next_cut` in crates/stream/src/ends.rs an end. The standby's round waits
    for that answer, and so has no failure to show.
Siblings: After `promote`, the full site's `rejoin` fails with "this site has writes in flight". By reading, no drop or revocation reaches the standby
    meanwhile, and `step_down` needs puts under `site/`, which are not vital.
"""

import os
import shutil
import subprocess
import tempfile
import time

from finding import CONTROL, conclude
from rig import SMALL, attempt, need, site, taker_of
from rigs import rig_of

rig_of("store").with_own_mounts()
MIB, MIN_FREE = 1 << 20, 64
os.environ["WINDLASS_STORE_MIN_FREE"] = f"{MIN_FREE}MiB"

with tempfile.TemporaryDirectory() as disk:
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=256m", "tmpfs", disk], check=True)
    tempfile.tempdir = disk
    try:
        with site(*SMALL, nodes=1) as east:
            tempfile.tempdir = None
            with site(*SMALL, number=1, nodes=1, of=east) as west:
                east.save("plant", "t v=1i 1")
                west.catch_up()
                (east.folder / "filler").write_bytes(bytes(shutil.disk_usage(disk).free - (MIN_FREE + (4 if CONTROL else -4)) * MIB))
                time.sleep(2)
                need((east.write("plant", "t v=2i 2") == 204) == CONTROL, "a full store")
                standing = west.standing()
                said = attempt(west, 40, "standby", "switch")
                has_taken_over = taker_of("plant", "t v=3i 3", west, seconds=5) is west
    finally:
        subprocess.run(["umount", "--lazy", disk], check=True)
conclude(not has_taken_over, f"the lag was {standing['lag_seconds']} s with the problem {standing['problem']}, and the switch says: {said}")
