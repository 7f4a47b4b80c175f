"""A restore lacks writes that were acknowledged seconds before its time, if their writer was paused just then and not failed over.

Kind: wrong
Promise: P8, a restore "has every write that was acknowledged a second before that time" (docs/use/past.md)
Takes: a pause of a writer that is shorter than the failure timeout
Shows: always, also in 0.8.0
Trigger: The node is stopped for 4 s just after 19 writes, and the database is restored to the middle of that. The control has no pause.
Expected: all rows, or a refusal.
Cause: The writer asks for the cut that has them only when it wakes (crates/cuts/src/cutter.rs), and nothing else dates a slot of a writer that lives.
"""

import signal
import time

from finding import CONTROL, conclude
from rig import count, rfc3339, site

with site("--failure-timeout", "20s") as plant:
    plant.save("plant", "t v=0i 0")
    time.sleep(3)
    for number in range(1, 20):
        plant.save("plant", f"t v={number}i {number}")
    if not CONTROL:
        plant.nodes[0].send(signal.SIGSTOP)
    at = rfc3339(time.time() + 2.5)
    time.sleep(4)
    plant.nodes[0].send(signal.SIGCONT)
    plant.save("plant", "t v=-1i 100")
    done = plant.command("restore", "--db", "plant", "--at", at, "--as", "copy")
    is_refused = not CONTROL and "the state at that time is not known" in done.stderr
    found = None if is_refused else [count(plant, "copy", "t", it) for it in ("v >= 0", "v < 0")]
    conclude(found not in (None, [20, 0]), f"of 20 earlier rows and a later one, the copy has {found}")
