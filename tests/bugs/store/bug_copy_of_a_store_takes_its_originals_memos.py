"""A copy of a store that runs on its original's machine takes that one's memos, so a crash beside one peer stops the original.

Kind: outage
Promise: "Crashed or was killed: by itself, if `/dev/shm` has lasted" (docs/operate/store.md).
Takes: rare faults
Shows: always
Trigger: Copies of all three disks start at other addresses, and are restarted once. In the original, process 2 dies and process 0 crashes. The control starts no copy.
Got: Process 0 waits for process 2, and keys get 503.
Cause: crates/store/src/disk/memo.rs names a memo after the store, the slot and the group, all of which a copy has too.
Siblings: None known.
"""

import time

from finding import CONTROL, conclude
from rig import soon, start_all, store

with store("---") as processes:
    crashing, peer, down = originals = list(processes.all)
    peer.save("catalog/key", b"value")
    copies = [processes.new(it.index) for it in originals]
    for original, copy in zip(originals, copies, strict=True):
        original.copy_disk(copy.dir)
        copy.peers = ",".join(it.address for it in copies)
    # Tickets are fetched every two seconds.
    time.sleep(5)
    for _ in range(0 if CONTROL else 2):
        start_all(copies)
        copies[0].save("catalog/key", b"of the copy")
        for copy in copies:
            copy.stop()
    down.stop()
    crashing.stop()
    crashing.start()
    soon(crashing.ready, 20)
    got = peer.get("catalog/key")
conclude(got != (200, b"value"), f"a get from the original has {got[0]}")
