"""A short pause of the process that holds a snapshot lets the others free its objects, which are then reported as damaged.

Kind: wrong
Promise: O1, S4, S10
Takes: ordinary fault
Shows: always
Trigger: Six processes. Process 0 takes a snapshot, and an object that lies on 3, 4 and 5 is then deleted. After 6 s process 0 is paused for
    5 s. The control does not pause it.
Expected: The snapshot is served until it is deleted or idle for a minute. If it has lapsed, the answer says so.
Got: The snapshot still lists the object, and a get of it has 500 ObjectDamaged, "no replica has an intact copy". No disk is damaged.
Cause: crates/store/src/peer/health.rs:203. Deleted chunks are kept only while a process that is up just now says that it has a snapshot, so one
    missed greeting frees them (group/space.rs:220). front/download.rs:64 then takes their absence for damage.
Siblings: A retired process is not greeted, so its snapshots are never kept (peer/gossip.rs:139). Disks below --min-free drop the chunks too.
"""

import signal
import time

from finding import CONTROL, conclude
from rig import need, soon, store

with store("---+---") as processes:
    holder = processes[0]
    key, body = f"{processes.key_folder_on(4, processes[3])}object", b"x" * 200_000
    holder.save(key, body)
    need(soon(lambda: holder.get(".snapshot/new")[0] == 200, 10), "no snapshot")
    status, name = holder.get(".snapshot/new")
    need(status == 200, f"no second snapshot: {status} {name}")
    path = f".snapshot/{name.decode()}/{key}"
    need((deleted := holder.s3("DELETE", key))[0] == 204, f"the delete fails: {deleted}")
    # The log keeps its last few megabytes in memory.
    for _ in range(24):
        holder.save(f"{key}-filler", bytes(1 << 20))
    time.sleep(6)
    status, answer = holder.get(path)
    need((status, answer) == (200, body), f"the snapshot does not have the object: {status} {answer[:300]}")
    if not CONTROL:
        holder.send(signal.SIGSTOP)
    time.sleep(5)
    holder.send(signal.SIGCONT)
    time.sleep(2)
    status, answer = holder.get(path)
is_called_damaged = b"ObjectDamaged" in answer
conclude(
    is_called_damaged or status == 404 or (status == 200 and answer != body), f"a get from the snapshot has {status}{' ObjectDamaged' * is_called_damaged}"
)
