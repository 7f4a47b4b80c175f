"""A ring that was away during --accept-loss serves beside the ring that has since been given its indexes, and acknowledged puts are lost.

Kind: loss
Promise: S1. "When the two sides meet, they take nothing from each other" (docs/operate/store.md).
Takes: rare faults
Shows: always. 0.8.0 has it too.
Trigger: A second ring is stopped, and the first accepts a loss on a copy from before the growth. It grows by three other machines. The ring that was away
    starts, runs for some seconds beside a writer, and is stopped. No seat ever passes. In the control that ring stays away.
Got: All nine processes are ready. The first ring sends each request to either of the two, so gets have 404, and puts that the old ring took are gone with it.
Cause: Both rings have generation 1 in the same slots. crates/store/src/peer/gossip.rs, `learn`, takes the address of whichever greeted last, and
    `forks_from` sees no fork unless a seat has passed.
Siblings: Seen once: after the new ring had replaced two of its processes, the old ring made the third exit as a copy.
"""

import time

from finding import CONTROL, conclude
from fork import fork
from rig import start_all, store, tally, unreadable, until_ready

with store("---") as processes:
    fork(processes, retires=False)
    first, away = processes.rings[0], processes.rings.pop()
    start_all(added := processes.add("---"))
    for number in range(12):
        first[0].save(f"new/{number}/first", b"first")
    for process in [] if CONTROL else away:
        process.start()
    objects, deadline, number = {}, time.monotonic() + 10, 0
    while time.monotonic() < deadline:
        number += 1
        if first[number // 12 % 3].s3("PUT", key := f"new/{number % 12}/{number}", b"body", seconds=2)[0] == 200:
            objects[key] = b"body"
        time.sleep(0.02)
    ready = sum(process.ready() for process in processes.all)
    for process in away:
        process.stop()
    until_ready([*first, *added])
    time.sleep(1)
    bad = unreadable(added[0], objects)
conclude(bool(bad), f"{ready} processes were ready; of {len(objects)} acknowledged puts, {tally(bad)}")
