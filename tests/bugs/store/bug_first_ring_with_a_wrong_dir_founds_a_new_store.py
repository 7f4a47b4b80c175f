"""In a grown store, the first three processes found a new store on their own machines if `--dir` is wrong.

Kind: wrong
Promise: S5, S4
Takes: rare faults
Shows: always
Trigger: Three processes are grown to six, and the first three keep their --peers. All stop. The first three start before the others, with a wrong
    --dir. In the control --dir is right, and their volumes are not mounted.
Expected: A file in each machine's /var/tmp "tells them of the growth if they start without their disks. They then wait".
Got: All three are ready. A get of an acknowledged key has 404, and a put gets 200. 0.8.0 does the same.
Cause: crates/store/src/peer/reminder.rs. The file's name is a hash that includes --dir, so it covers only one of the two mistakes that the runbook names.
Siblings: bug_first_ring_founds_a_new_store.py
"""

import signal

from finding import CONTROL, conclude
from rig import soon, start_all, store

with store("---") as processes:
    ring, first = list(processes.all), processes[0]
    first.save("catalog/key", b"value")
    start_all(processes.add("---"))
    for process in processes.all:
        process.stop(signal.SIGTERM)
    for process in ring:
        if CONTROL:
            process.dir.rename(process.dir.with_suffix(".volume"))
        else:
            process.dir = process.dir.with_suffix(".wrong")
        process.start()
    soon(lambda: all(process.ready() for process in ring), 8)
    ready, got, put = sum(process.ready() for process in ring), first.get("catalog/key")[0], first.put("catalog/other", b"other")
conclude(got == 404 or put == 200, f"{ready} of 3 empty processes are ready; a get of an acknowledged key has {got}, and a put {put}")
