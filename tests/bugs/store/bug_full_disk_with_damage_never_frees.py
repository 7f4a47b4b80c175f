"""A process with a full disk that finds one flipped bit at a start never frees deleted data again, so it stays full and is never ready.

Kind: outage
Promise: S9, S11, S3
Takes: rare faults
Shows: always
Trigger: Process 2 has a disk of 96 MiB, which 120 objects of 1 MiB fill. A bit flips in the first copy and in the second copy of one group's
    checkpoint there, and it restarts. The first 110 objects are then deleted. The control flips nothing.
Expected: "It still hears of deletes, and catches up when there is room", and deleted space comes back within about 10 s.
Got: After 45 s it is not ready, and has 88 MiB on its disk for 10 MiB of objects. The store is left with two replicas.
Cause: crates/store/src/group/space.rs:263. After damage no file is freed until the replica has every body, and space.rs:141 fetches no body
    until there is room. Each waits for the other, though both other replicas hold all that it lacks.
Siblings: Any damage that breaks the log sets the same flag (group/storage.rs:85), and so does a kill between a snapshot and its checkpoint.
"""

import shutil
import signal
import time

from finding import CONTROL, conclude
from rig import need, small_disk, soon, start_all, store, with_own_mounts

with_own_mounts()
with store() as processes:
    first, _, full = processes.add("---", ("--min-free", "16MiB"))
    small_disk(full, 96)
    start_all(processes.all)
    folder = processes.key_folder_on(1, first)
    for n in range(120):
        first.save(f"{folder}{n}", bytes([n]) * (1 << 20))
    need(soon(lambda: full.gauges("wanted_chunks")[1] > 0, 20), "process 2 lacks no body")
    full.stop(signal.SIGTERM)
    for name in () if CONTROL else ("checkpoint", "checkpoint.copy"):
        path = full.dir / "group-1" / name
        data = bytearray(path.read_bytes())
        data[len(data) // 2] ^= 1
        path.write_bytes(data)
    full.start()
    time.sleep(3)
    for n in range(110):
        need(soon(lambda: first.s3("DELETE", f"{folder}{n}")[0] == 204, 10), "a delete fails")
    is_ready = soon(full.ready, 45)
    figures = (
        f"process 2 is {'ready' if is_ready else 'not ready after 45 s'}, with {shutil.disk_usage(full.dir).used >> 20} MiB on its disk for 10 MiB of objects"
    )
conclude(not is_ready, figures)
