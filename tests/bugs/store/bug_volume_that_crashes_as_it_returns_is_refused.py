"""A volume whose process is killed just as it takes its --index back exits at every later start.

Kind: other
Promise: "that disk takes the index back if its neighbours are running and have caught up" (docs/operate/store.md).
Takes: rare faults
Shows: mostly
Trigger: Process 2 has run on an empty folder. Its volume is put back, and it is killed once it has changed a mark. The control lets it get ready first.
Cause: crates/store/src/group/returning.rs marks the disk as forgetful before it joins, and refuses a forgetful disk.
Siblings: bug_second_disk_that_is_put_back_exits.py
"""

import signal
import time

from finding import CONTROL, conclude
from rig import soon, start_all, store, until_ready

with store("---") as processes:
    asked, _, returning = processes.all
    asked.save("catalog/key", b"value")
    returning.stop(signal.SIGTERM)
    volume, returning.dir = returning.dir, returning.dir.with_suffix(".empty")
    start_all([returning])
    returning.stop(signal.SIGTERM)
    returning.dir, mark = volume, volume / "group-0.mark"
    before, deadline = mark.read_bytes(), time.monotonic() + 20
    returning.start()
    while mark.read_bytes() == before and returning.alive() and time.monotonic() < deadline:
        pass
    until_ready([returning] if CONTROL else [])
    returning.stop()
    returning.start()
    soon(lambda: returning.ready() or not returning.alive(), 30)
    is_ready, said = returning.ready(), returning.log.read_text().splitlines()[-1]
conclude(not is_ready, f"the process says: {said}")
