"""A process on a replaced disk that is let back in while it drains starts again, and so never stops.

Kind: other
Promise: docs/operate/store.md ("On SIGTERM a process hands its groups to the others, finishes its requests and exits 0")
Takes: a stop in the moment of a return
Shows: always. Release 0.5.0 holds, since the disk exits there
Trigger: Process 2 is replaced at its address, and then started on its first disk while process 1 is paused. It gets SIGTERM, and process 1 is resumed
    as it drains. The control resumes process 1 only after the exit.
Expected: It exits.
Got: It joins, becomes ready and runs on, until a second signal.
Cause: crates/store/src/peer/returning.rs, `return_if_invited`, executes the program again without asking `is_stopping`. The signal has been used up by then.
Siblings: A signal that was caught just before the new start, and not yet acted on, is lost as well.
"""

import signal
import time

from finding import CONTROL, conclude
from rig import need, soon, start_all, store

with store("---") as processes:
    first, paused, returning = processes.all
    first.save("catalog/key", b"body")
    returning.stop()
    disk = returning.dir.rename(processes.folder / "volume")
    start_all([returning])
    need(soon(lambda: all(process.ready() for process in processes.all), 20), "the store is not ready")
    returning.stop()
    returning.wipe()
    disk.rename(returning.dir)
    paused.send(signal.SIGSTOP)
    returning.start()
    soon(lambda: not returning.alive() or returning.http("GET", "/health", seconds=1)[0] == 200, 8)
    time.sleep(1)
    returning.send(signal.SIGTERM)
    if not CONTROL:
        paused.send(signal.SIGCONT)
    has_exited = soon(lambda: not returning.alive(), 20)
    state = returning.why()
conclude(not has_exited, "it exited" if has_exited else f"20 s after SIGTERM it still runs, and /ready says {state!r}")
