"""Objects that were acknowledged after --accept-loss in a roll are deleted, or get old values back, when the last store process is upgraded.

Kind: loss
Promise: S1, S5, B6
Takes: rare faults
Shows: always
Trigger: Process 0 runs an earlier release. The store grows, and slices move to 3, 4 and 5. The first three lose their disks. Process 0 starts
    on a snapshot from before the growth, and 1 and 2 are given --accept-loss. All six get ready, and clients put and overwrite objects. Then
    all are started on this build. In the control there was no loss.
Expected: What was acknowledged after the loss reads back, as on 0.5.0. No disk has failed since.
Got: In slices that had moved, overwritten objects have their old values. In some runs the new ones get 404 too, and are gone from all disks.
Cause: crates/store/src/balance/remap.rs:53 and :58, after 0.5.0. The earlier root leader serves by the map as it was left, so the group that
    lost the move takes puts. The next leader makes the map again, and takes this group's keys for stale since it has accepted a loss. It
    drops them uncopied if the other group's ticket is later, and else prefers the other's older values.
"""

import time

from finding import CONTROL, conclude
from rig import start_all, store, unreadable
from stored import unpack

with store() as processes:
    objects = {f"data/one/{n}/{age}": b"after the loss" for age in ("old", "new") for n in range(200)}
    if not CONTROL:
        unpack("0.5.0-store-forgot-its-growth", processes.folder)
    start_all(processes.add("---+---"))
    first = processes[0]
    for key, body in objects.items() if CONTROL else []:
        first.save(key, body)
    time.sleep(3)
    bad = list(unreadable(first, objects).values())
conclude(bool(bad), f"of {len(objects)} objects {bad.count(404)} get 404, {bad.count(200)} have an overwritten value, and {bad.count(503)} get 503")
