"""A process that has crashed beside one peer does not serve again if it is started as the other release, be that an upgrade or a rollback.

Kind: outage
Promise: S20
Takes: rare faults
Shows: always
Trigger: In a store of 0.8.0, process 0 runs this build. Process 2 is down, and process 0 is killed and rolled back. Then the same from 0.8.0 to
    this build. The control starts it as the release that it was.
Expected: "Crashed or was killed: by itself, if `/dev/shm` has lasted", given "a peer of 0.7.0 or later that has run throughout".
Got: It waits for process 2, and every key gets 503.
Cause: crates/store/src/disk/memo.rs. `Company` has gained `floor` in the middle, under the same file name, so each release takes the other's memo
    for a damaged one.
Siblings: By the code, the memo then does not show `stores trust` that a disk is old either.
"""

import os
import time

from finding import CONTROL, conclude
from rig import Process, binary, soon, store, until_ready

NEW, OLD = binary(), os.environ["WINDLASS_PREVIOUS_BINARY"]


def start(process: Process, release: str) -> None:
    os.environ["WINDLASS_BINARY"] = release
    process.start()


def status_after_a_crash(before: str, after: str) -> int:
    with store() as processes:
        crashed, peer, down = processes.add("---")
        for process in processes.all:
            start(process, before if process is crashed else OLD)
        until_ready(processes.all)
        peer.save("catalog/key", b"value")
        # Tickets are fetched every two seconds.
        time.sleep(5)
        down.stop()
        crashed.stop()
        start(crashed, before if CONTROL else after)
        soon(crashed.ready, 10)
        return peer.get("catalog/key")[0]


back, forward = status_after_a_crash(NEW, OLD), status_after_a_crash(OLD, NEW)
conclude({back, forward} != {200}, f"a get has {back} after the rollback, and {forward} after the upgrade")
