"""A ring that starts on empty folders, and first hears only a process from before the growth, counts as new, and its keys get 404.

Kind: loss
Promise: With two or three empty disks "the group waits" (crates/store/README.md).
Takes: a rare combination: three volumes that are not mounted, and a process that was down throughout the growth.
Shows: always
Trigger: The store grows while process 2 is down. All stop. The second ring starts on empty folders beside process 2, and the other two start 3 s
    later. In the control they start at once.
Cause: crates/store/src/peer/joining.rs:67. Nobody that the ring has heard remembers it, so each process takes generation 1 again.
Siblings: None known.
"""

import time

from finding import CONTROL, conclude
from rig import stores

with stores.store("---") as processes:
    *late, unaware = processes.all
    unaware.stop()
    ring = processes.add("---")
    stores.start_all(ring)
    time.sleep(2)
    key = f"{processes.key_folder_on(4, ring[0])}first"
    for process in processes.all:
        process.stop()
    for process in ring:
        process.wipe()
    for process in [*late, *ring] if CONTROL else [unaware, *ring]:
        process.start()
    time.sleep(3)
    stores.start_all([unaware] if CONTROL else late)
    stores.need(stores.soon(lambda: ring[0].ready() or "--accept-loss" in ring[0].why(), 20), "the ring neither serves nor waits")
    status = late[0].get(key)[0]
conclude(status != 503, f"a key of the lost disks gets {status}")
