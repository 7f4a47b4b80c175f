"""An empty replacement in a copy of a store, on its original's machine, takes that one's memos, so a crash beside one peer stops the original.

Kind: outage
Promise: "Crashed or was killed: by itself, if `/dev/shm` has lasted" (docs/operate/store.md).
Takes: rare faults
Shows: always
Trigger: Copies of all three disks start at other addresses, and their process 0 is replaced by an empty one. In the original, process 2 dies and
    process 0 crashes. The control only restarts that copy.
Got: Process 0 waits for process 2, and keys get 503.
Cause: crates/store/src/disk/memo.rs, `keep_apart`, goes by a file in the folder, which an empty one lacks.
Siblings: bug_copy_of_a_store_takes_its_originals_memos.py
"""

import time

from finding import CONTROL, conclude
from rig import need, soon, start_all, store

with store("---") as processes:
    crashing, peer, down = originals = list(processes.all)
    peer.save("catalog/key", b"value")
    copies = [processes.new(it.index) for it in originals]
    for original, copy in zip(originals, copies, strict=True):
        original.copy_disk(copy.dir)
        copy.peers = ",".join(it.address for it in copies)
    # Tickets are fetched every two seconds.
    time.sleep(5)
    start_all(copies)
    copies[0].stop()
    if not CONTROL:
        copies[0].wipe()
    start_all(copies[:1])
    need(soon(lambda: len(copies[0].memos()) == 4, 20), "a group has no memo")
    down.stop()
    crashing.stop()
    crashing.start()
    soon(crashing.ready, 20)
    got = peer.get("catalog/key")
conclude(got != (200, b"value"), f"a get from the original has {got[0]}")
