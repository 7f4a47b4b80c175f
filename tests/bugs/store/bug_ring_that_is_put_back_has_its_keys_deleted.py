"""If all three disks of a ring are put back after a loss was accepted without them, the store deletes every key on them.

Kind: loss
Promise: S5
Takes: rare faults
Shows: always
Trigger: The second ring starts without its volumes, with --accept-loss, and runs until its directories, now empty, have left the map. The volumes
    are then found. The ring is stopped, the rosters on them are deleted, and it starts on them. The control does so while the map still has the directories.
Expected: The objects read back, as under 0.8.0: "An old disk can still be read, though its process was replaced."
Got: They get 404, and are deleted from all three disks, which had the only copies.
Cause: crates/store/src/balance/forgotten.rs. If a directory has left the map, its keys count as deleted by a client. But it also leaves when
    its group has lost them. compare.rs calls that on any change of a group's era, even one back to a history that never accepted a loss.
Siblings: None known.
Note: The runbook says that a given-up disk is "filled anew from the others". Here there are no others, and the disks' own history goes on.
"""

import signal
import time

from finding import CONTROL, conclude
from rig import need, soon, start_all, store, tally, unreadable

with store("---+---") as processes:
    asked, ring = processes[0], processes.rings[1]
    folder = processes.key_folder_on(4, asked)
    objects = {f"{folder}{number}": b"body" for number in range(20)}
    for key, body in objects.items():
        asked.save(key, body)
    directories = processes.count("directories", 0)
    for process in ring:
        process.stop(signal.SIGTERM)
        process.dir.rename(process.dir.with_suffix(".volume"))
    start_all(ring, "--accept-loss")
    time.sleep(3)
    need(CONTROL or soon(lambda: processes.count("directories", 0) < directories, 60), "the empty directories stay in the map")
    time.sleep(1)
    for process in ring:
        process.stop(signal.SIGTERM)
        process.wipe()
        process.dir.with_suffix(".volume").rename(process.dir)
        for name in ("roster", "roster.copy"):
            (process.dir / name).unlink()
    start_all(ring)
    time.sleep(3)
    soon(lambda: not unreadable(asked, objects), 10)
    bad, left = unreadable(asked, objects), processes.count("objects", 4)
conclude(bool(bad), f"of {len(objects)} objects on three intact disks {tally(bad)}, and their group now holds {left}")
