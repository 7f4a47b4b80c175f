"""After --accept-loss, objects on three intact disks get 404 for good, if their ring was away for a moment and the good disk had not heard of it.

Kind: loss
Promise: S4, S5
Takes: rare faults
Shows: always
Trigger: The store grows while process 2 is down, and the first ring keeps its --peers. Processes 0 and 1 lose their disks and are given
    --accept-loss while the second ring is stopped. It starts a few seconds later. The control keeps it running.
Expected: The objects on 3, 4 and 5 read back once those run.
Got: They get 404, with every process ready.
Cause: crates/store/src/balance/remap.rs:87. The map is made again once, from the rings that are known then. A ring that is heard of later is
    taken for a new one, though its groups hold keys.
"""

import signal
import time

from finding import CONTROL, conclude
from rig import soon, start_all, store, tally, unreadable, until_ready

with store("---") as processes:
    first, second, third = processes.all
    first.save("catalog/key", b"value")
    time.sleep(1)
    third.stop()
    added = processes.add("---")
    start_all(added)
    time.sleep(2)
    objects = {f"{processes.key_folder_on(4, added[0])}first": b"first"}
    time.sleep(1)
    for process in (first, second):
        process.stop()
        process.wipe()
    for process in [] if CONTROL else added:
        process.stop(signal.SIGTERM)
    for process in (first, second):
        process.start("--accept-loss")
    third.start()
    soon(lambda: all(process.ready() for process in (first, second, third)), 10)
    start_all([process for process in added if not process.alive()])
    until_ready(processes.all)
    time.sleep(3)
    bad = unreadable(first, objects)
conclude(bool(bad), f"of 1 object on intact disks {tally(bad)}")
