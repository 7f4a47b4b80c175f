"""A volume takes its index back though an accepted loss has dropped a put that it holds, and the key's value then depends on who leads.

Kind: wrong
Promise: S1. The disk returns only if "no accepted loss has dropped anything that it holds. Otherwise it exits" (docs/store.md).
Takes: rare faults
Shows: always. Under 0.8.0 the volume exits.
Trigger: A key is replaced. Process 1 restarts without its volume. All are killed, the put's record is damaged in the three folders in use, and the loss
    is accepted. The volume is put back, and the other processes are stopped in turn. The control damages nothing.
Got: All three are ready. With no put in between, gets have the old value, then the new one while process 1 leads, and then the old one again.
Cause: crates/store/src/group/mending.rs, `state_despite_gaps`, keeps the IDs of the entries that it leaves out. So `is_merely_old` in returning.rs finds
    the volume's last entry in the others' state, and Raft appends to a replica whose state differs from the leader's.
Siblings: If the volume lacks later entries it gets a snapshot, which frees the only copy of the put. By the code, a plain snapshot of a disk from before
    such a loss differs from the others too.
"""

import signal
import time

from finding import CONTROL, conclude
from rig import need, soon, start_all, store, until_ready

KEY = "catalog/key"

with store("---") as processes:
    first, returning, third = processes.all
    first.save(KEY, b"old")
    first.save(KEY, b"new")
    first.save("catalog/later", b"later")
    time.sleep(1)
    returning.stop(signal.SIGTERM)
    returning.dir.rename(volume := returning.dir.with_suffix(".volume"))
    start_all([returning])
    time.sleep(1)
    for process in processes.all:
        process.send(signal.SIGSTOP)
    for process in processes.all:
        process.stop()
    for process in [] if CONTROL else processes.all:
        for path in process.dir.glob("group-0/*"):
            if (at := path.read_bytes().rfind(KEY.encode())) >= 0:
                with path.open("r+b") as file:
                    file.seek(at)
                    file.write(b"C")
    start_all(processes.all, *([] if CONTROL else ["--accept-loss"]))
    values: list[bytes] = []

    def read() -> bool:
        status, body = next(it for it in processes.all if it.alive()).get(KEY)
        values.extend([body] if status == 200 else [])
        return status == 200

    need(soon(read, 20), "the store does not serve")
    returning.stop(signal.SIGTERM)
    returning.wipe()
    volume.rename(returning.dir)
    returning.start()
    soon(lambda: returning.ready() or not returning.alive(), 15)
    if returning.ready():
        # Process 2 misses a put, so that only process 1 can follow process 0 as the leader.
        processes.cut(first, third)
        first.save("catalog/other", b"other")
        first.stop()
        processes.heal()
        need(soon(read, 20), "two processes do not serve")
        first.start()
        until_ready(processes.all)
        returning.stop(signal.SIGTERM)
        need(soon(read, 20), "the other two do not serve")
conclude(len(set(values)) > 1, f"with no put in between, the key has {values}")
