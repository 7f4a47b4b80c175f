"""Upgraded store processes never become ready after --accept-loss while an earlier release leads the root group, and name a wrong reason.

Kind: outage
Promise: S5, B6
Takes: rare faults
Shows: always
Trigger: In a roll, processes 1 and 2 have been upgraded and process 0, which usually leads the root group, has not. The two lose their disks and
    are given --accept-loss. The control has process 0 upgraded as well.
Expected: They become ready, as on 0.5.0, or say that process 0 must be upgraded. The steps of the roll and of --accept-loss both wait for that.
Got: Keys are served, but /ready says for good that "every group must be running", though every group is.
Cause: crates/store/src/router.rs:144, after 0.5.0. Each replica of the root group is unready while it doubts the map, but only a leader of
    this release makes the map again, and the lead goes back to process 0 (balance/mod.rs:95).
Siblings: none seen.
"""

import os
import time

from finding import CONTROL, conclude
from rig import binary, soon, store, until_ready

new = binary()
with store() as processes:
    first, *upgraded = processes.add("---")
    os.environ["WINDLASS_BINARY"] = new if CONTROL else os.environ["WINDLASS_OLD_BINARY"]
    first.start()
    os.environ["WINDLASS_BINARY"] = new
    for process in upgraded:
        process.start()
    until_ready(processes.all)
    first.save("data/a/key", b"value")
    time.sleep(1)
    for process in upgraded:
        process.stop()
        process.wipe()
    for process in upgraded:
        process.start("--accept-loss")
    is_ready = soon(lambda: all(process.ready() for process in processes.all), 30)
    why = upgraded[0].why()
conclude(not is_ready and "upgrade" not in why, f"/ready of process 1 says: {why}")
