"""If the disk of a process fills up while a group is copied to it, no seat passes any more, and `stores retire` never ends.

Kind: outage
Promise: "If the newcomer dies during the copy, or its disk fills, the group passes to another process" (docs/operate/store.md).
Takes: an ordinary fault while a group is copied.
Shows: always
Trigger: Process 2 is retired. Just as the root group, of 48 MB, begins to pass to process 3, another program fills that one's disk. The control leaves it empty.
Cause: crates/store/src/balance/seats.rs passes a newcomer's seat on only if that is dead or leaving.
Siblings: bug_newcomer_that_dies_stops_all_replacing.py
"""

import os
import signal
import time

from finding import CONTROL, conclude
from rig import stores

stores.with_own_mounts()

with stores.store() as processes:
    asked, _, leaving, newcomer, *_ = processes.add("---+---", ("--min-free=16MiB",))
    stores.small_disk(newcomer, 128)
    stores.start_all(processes.all)
    objects = {f"catalog/{number}": os.urandom(1 << 20) for number in range(48)}
    for key, body in objects.items():
        asked.save(key, body)
    asked.retire(leaving)
    deadline = time.monotonic() + 30
    while not (newcomer.dir / "group-0").exists():
        stores.need(time.monotonic() < deadline, "the root group does not pass to process 3")
        time.sleep(0.001)
    newcomer.send(signal.SIGSTOP)
    if not CONTROL:
        disk = os.statvfs(newcomer.dir)
        (newcomer.dir / "ballast").write_bytes(bytes(disk.f_bavail * disk.f_frsize - (6 << 20)))
    newcomer.send(signal.SIGCONT)
    is_retired = stores.soon(lambda: leaving.why().startswith("retired"), 40)
    bad, last = stores.unreadable(asked, objects), asked.status().splitlines()[-1]
conclude(not is_retired or bool(bad), f"process 2 is retired: {is_retired}; of the objects, {stores.tally(bad)}; the status ends: {last}")
