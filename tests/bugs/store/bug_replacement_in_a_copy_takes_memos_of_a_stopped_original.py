"""An empty replacement in a copy of a store takes the memos of its original if that is down, so the original then needs both peers.

Kind: outage
Promise: "Crashed or was killed: by itself, if `/dev/shm` has lasted" (docs/operate/store.md).
Takes: rare faults
Shows: always
Trigger: As in bug_replacement_in_a_copy_takes_its_originals_memos.py, but the original has crashed before the replacement joins.
Got: Process 0 waits for process 2, and keys get 503.
Cause: crates/store/src/peer/joining.rs, `join`, keeps a replacement's memos apart only if another process has them locked.
Siblings: None known.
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
    down.stop()
    crashing.stop()
    start_all(copies[:1])
    need(soon(lambda: len(copies[0].memos()) == 4, 20), "a group has no memo")
    crashing.start()
    soon(crashing.ready, 20)
    got = peer.get("catalog/key")
conclude(got != (200, b"value"), f"a get from the original has {got[0]}")
