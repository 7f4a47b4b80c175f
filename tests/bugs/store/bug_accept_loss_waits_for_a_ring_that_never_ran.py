"""After --accept-loss the store refuses every key outside catalog/ for good, if a growth was once begun and given up.

Kind: outage
Promise: S4, S5, W7
Takes: rare faults
Shows: always
Trigger: Process 0 is restarted once with a second ring in --peers. That ring is never started, and process 0 gets its first --peers back. The
    store serves. Later processes 1 and 2 lose their disks and are given --accept-loss. The control never names the ring.
Expected: The store goes on from the good disk, as 0.5.0 does.
Got: Every process says "making the map of directories again" for good, and keys outside catalog/ get 503.
Cause: crates/store/src/balance/remap.rs:70, after 0.5.0. The map waits for the keys of every group in the leader's layout, also of a ring in
    which no process has ever joined. A process keeps such a ring if its own --peers named it, or if 0.5.0 adopted it (roster.rs:121).
Siblings: Snapshots through that process wait for the same groups.
"""

import signal
import time

from finding import CONTROL, conclude
from rig import soon, store, tally, unreadable, until_ready

with store("---") as processes:
    running, first_peers = list(processes.all), processes.peers()
    first = running[0]
    objects = {f"data/{n}/key": b"value %d" % n for n in range(10)}
    for key, body in objects.items():
        first.save(key, body)
    processes.add("---")
    for peers in (first_peers if CONTROL else processes.peers(), first_peers):
        first.stop(signal.SIGTERM)
        first.peers = peers
        first.start()
        until_ready(running)
        # Its roster is written when anything in it changes, as at this replacement of a disk.
        running[1].stop()
        running[1].wipe()
        running[1].start()
        until_ready(running)
    time.sleep(1)
    for process in running[1:]:
        process.stop()
        process.wipe()
    for process in running[1:]:
        process.start("--accept-loss")
    is_ready = soon(lambda: all(process.ready() for process in running), 40)
    bad, why = unreadable(first, objects, 5), first.why()
conclude(not is_ready or bool(bad), f"of {len(objects)} objects {tally(bad)}; /ready says: {why}")
