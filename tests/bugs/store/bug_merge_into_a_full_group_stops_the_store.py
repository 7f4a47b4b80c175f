"""After --accept-loss every key outside `catalog/` gets 503 for good, deletes too, if the group that must take merged keys is full.

Kind: outage
Promise: S5, S9
Takes: rare faults
Shows: always
Trigger: Six processes. While process 2 is down, a directory on 0, 1 and 2 is emptied, leaves the map, and gets new keys on 3, 4 and 5. Those
    disks fall below --min-free. Processes 0 and 1 then lose their disks and are given --accept-loss. The control leaves room.
Expected: "With two disks under --min-free, reads and deletes work". An object in another directory reads back, as on 0.5.0.
Got: Reads and deletes get 503, so no room can be made. /ready says that every group must be running, though every group is.
Cause: crates/store/src/balance/remap.rs:190, after 0.5.0. The merge's copies are refused as any put is, and the root group gives no route until
    they are done. The refusal is logged only at the debug level.
"""

import signal
import time

from finding import CONTROL, conclude
from rig import need, soon, store, tally, unreadable, until_ready

with store("---+---") as processes:
    first, second, third, asked = processes.all[:4]
    other = {f"{processes.key_folder_on(4, asked)}first": b"first"}
    for n in range(20):
        folder = f"kind-{n}/data/"
        if processes.lands_on([1], first, f"{folder}old-0", b"old"):
            break
    for n in range(100):
        first.save(f"{folder}old-{n}", b"old")
    time.sleep(1)
    third.stop()
    directories = processes.count("directories", 0)
    for n in range(100):
        need(soon(lambda: first.s3("DELETE", f"{folder}old-{n}")[0] == 204, 20), "a key is not deleted")
    need(soon(lambda: first.gauges("directories")[0] < directories, 60), "the empty directory stays in the map")
    # Groups take new directories in turn, so the next goes to group 5.
    for n in range(20):
        if processes.lands_on([4], asked, f"filler-{n}/data/key", b""):
            break
    before = sum(asked.gauges("objects").values())
    for n in range(100):
        asked.save(f"{folder}new-{n}", b"new")
    need(soon(lambda: sum(asked.gauges("objects").values()) == before + 100, 5), "the new keys did not go to processes 3, 4 and 5")
    for process in (first, second):
        process.stop()
        process.wipe()
    for process in processes.all[3:]:
        process.stop(signal.SIGTERM)
        process.start(*([] if CONTROL else ["--min-free", "1000000GiB"]))
        until_ready([process])
    for process in (first, second):
        process.start("--accept-loss")
    third.start()
    soon(lambda: all(process.ready() for process in processes.all), 30)
    bad, why = unreadable(first, other), first.why()
    deleted = first.s3("DELETE", f"{folder}new-0")[0]
conclude(bool(bad), f"of 1 object in another directory {tally(bad)}; a delete gets {deleted}; /ready says: {why}")
