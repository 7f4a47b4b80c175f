"""After --accept-loss the store deletes acknowledged objects from three intact disks, if their directory was emptied and used again.

Kind: loss
Promise: S1, S4, S5
Takes: rare faults
Shows: always
Trigger: Six processes. Group 1, on 0, 1 and 2, has had an empty directory removed. While process 2 is down, another directory on that group is
    emptied, leaves the map, and gets new keys, which go to 3, 4 and 5. Processes 0 and 1 then lose their disks and are given --accept-loss.
    The control keeps process 2 up until the directory has left the map.
Expected: Only what the groups of 0, 1 and 2 had is lost. The new objects read back.
Got: All 20 get 404, and are deleted from the disks of 3, 4 and 5. Release 0.5.0 gave 404 too, but kept and listed them.
Cause: crates/store/src/balance/remap.rs:42, after 0.5.0. Of two groups with keys in one slice, the one with the lower ticket is taken to have
    lost a move, and drop_stale deletes its keys. But a ticket is of a group's last move of any directory, and a placement gives none. So
    the group that went back, with a key that was deleted long ago, outranks the sound one.
Siblings: With equal tickets neither group wins, and the new keys are listed but get 404.
"""

import time

from finding import CONTROL, conclude
from rig import need, soon, store, tally, unreadable, until_ready

with store("---+---") as processes:
    first, second, third, asked = processes.all[:4]

    def remove(key: str) -> None:
        directories = processes.count("directories", 0)
        need(soon(lambda: first.s3("DELETE", key)[0] == 204, 20), f"{key} is not deleted")
        need(soon(lambda: first.gauges("directories")[0] < directories, 60), "the empty directory stays in the map")
        time.sleep(1)

    def on_second_ring() -> int:
        return sum(asked.gauges("objects").values())

    on_group_one = []
    for n in range(20):
        if processes.lands_on([1], first, f"kind-{n}/data/old", b"old"):
            on_group_one.append(f"kind-{n}/data/")
    need(len(on_group_one) > 1, "too few directories went to group 1")
    folder = on_group_one[1]
    remove(f"{on_group_one[0]}old")
    if not CONTROL:
        third.stop()
    remove(f"{folder}old")
    third.stop()
    time.sleep(2)
    # Groups take new directories in turn, so the next goes to group 5.
    for n in range(20):
        if processes.lands_on([4], asked, f"filler-{n}/data/key", b""):
            break
    before, objects = on_second_ring(), {f"{folder}new-{n}": b"new %d" % n for n in range(20)}
    for key, body in objects.items():
        asked.save(key, body)
    need(soon(lambda: on_second_ring() == before + len(objects), 5), "the new keys did not go to processes 3, 4 and 5")
    for process in (first, second):
        process.stop()
        process.wipe()
    for process in (first, second):
        process.start("--accept-loss")
    third.start()
    until_ready(processes.all)
    time.sleep(2)
    bad, left = unreadable(first, objects), on_second_ring() - before
conclude(bool(bad), f"of {len(objects)} objects on intact disks {tally(bad)}, and {left} are still on those disks")
