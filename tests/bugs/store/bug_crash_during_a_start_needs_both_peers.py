"""A process that crashes again just as it starts beside one peer then waits for the other.

Kind: outage
Promise: "Crashed or was killed: by itself, if `/dev/shm` has lasted" (docs/operate/store.md).
Takes: rare faults
Shows: always
Trigger: Process 2 is down. Process 0 is killed and started, and is killed again within milliseconds of using a memo. The control lets it get ready first.
Got: It waits for process 2, and keys get 503.
Cause: crates/store/src/group/recovery.rs. `find_voucher` removes the memo, the claim changes the peer's ticket, and the next memo comes several syncs later.
Siblings: The same after a parting word has been claimed.
"""

import signal
import time
from pathlib import Path

from finding import CONTROL, conclude
from rig import need, soon, store, until_ready


def inode(path: Path) -> int | None:
    try:
        return path.stat().st_ino
    except FileNotFoundError:
        return None


with store("---") as processes:
    crashing, peer, down = processes.all
    peer.save("catalog/key", b"value")
    # Tickets are fetched every two seconds.
    time.sleep(5)
    down.stop()
    for milliseconds in (0, 1, 2, 4, 8, 16):
        need(soon(lambda: len(crashing.memos()) == 4, 20), "a group has no memo")
        crashing.send(signal.SIGSTOP)
        paths = {path.with_suffix("") for path in crashing.memos()}
        crashing.stop()
        memos = {path: inode(path) for path in paths}
        crashing.start()
        deadline = time.monotonic() + 20
        while all(inode(path) == before for path, before in memos.items()) and time.monotonic() < deadline:
            time.sleep(0.0001)
        time.sleep(milliseconds / 1000)
        until_ready([crashing] if CONTROL else [])
        crashing.stop()
        crashing.start()
        if not (serves := soon(crashing.ready, 20)):
            break
    said = crashing.why()
conclude(not serves, f"after a crash {milliseconds} ms into its recovery the process says: {said}")
