"""Upgraded store processes never become ready after --accept-loss while the good disk's process runs an earlier release, and its keys get 503.

Kind: outage
Promise: S5, B6, W8
Takes: rare faults
Shows: always
Trigger: In a roll, processes 1 and 2 have been upgraded and process 0, which leads the root group, has not. The two lose their disks and are
    given --accept-loss. The control has process 0 upgraded as well.
Expected: The keys are served. The two become ready, as on 0.5.0, or say that process 0 must be upgraded.
Got: In each group that process 0 led, its Raft task panics, though it stays ready. The others say "catching up" for good, and keys get 503.
Cause: crates/store/src/group/recovery.rs:90, after 0.5.0. The ballot of the new era keeps the living leader's node ID, so that leader is shown a
    higher vote of its own that it never cast. Releases 0.3.0 and 0.4.0 then fail a debug assertion of openraft; optimized builds were not tried.
Siblings: Under a root leader of 0.5.0 keys are served, but the others stay unready and say that "every group must be running", though every
    group is (router.rs:144). Only a later leader makes the map again, and the lead goes back to process 0.
"""

import os
import time

from finding import CONTROL, conclude
from rig import binary, soon, store, tally, unreadable, until_ready

new = binary()
with store() as processes:
    first, *upgraded = processes.add("---")
    os.environ["WINDLASS_BINARY"] = new if CONTROL else os.environ["WINDLASS_PREVIOUS_BINARY"]
    first.start()
    os.environ["WINDLASS_BINARY"] = new
    for process in upgraded:
        process.start()
    until_ready(processes.all)
    first.save("catalog/key", b"value")
    time.sleep(1)
    for process in upgraded:
        process.stop()
        process.wipe()
    for process in upgraded:
        process.start("--accept-loss")
    is_ready = soon(lambda: all(process.ready() for process in processes.all), 30)
    why, bad = upgraded[0].why(), unreadable(first, {"catalog/key": b"value"}, 5)
conclude(bool(bad) or (not is_ready and "upgrade" not in why), f"of 1 object {tally(bad)}; /ready of process 1 says: {why}")
