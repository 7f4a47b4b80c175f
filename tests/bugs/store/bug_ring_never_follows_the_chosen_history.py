"""After two histories, the runbook's way to keep what was put since the loss leaves the other ring unready.

Kind: outage
Promise: S29, docs/operate/store.md ("Two histories")
Takes: rare faults
Shows: always
Trigger: Processes 0 and 1 are retired into a second ring. That stops, and the first ring accepts a loss on a copy from before the growth. The sides meet.
    Then: "Stop the ring that was away, delete `roster` and `roster.copy` on its disks, and start it." The control retires nobody.
Expected: "It keeps its own groups, and gives up those that had passed to it."
Got: Its three processes say "catching up", and a key of its own groups gets 503, until they are restarted once more. Under 0.8.0 they become ready.
Cause: crates/store/src/peer/gossip.rs, `keep_greeting`, ends for good for a process that is retired, as those two are by the seats in the ring's own
    log. They count as down after the chosen history has brought them back, and `knows_its_past` in joining.rs waits for most of the root group.
Siblings: None known.
"""

import signal
import time

from finding import CONTROL, conclude
from fork import fork
from rig import soon, store, tally, unreadable

with store("---") as processes:
    objects = fork(processes, retires=not CONTROL)
    del objects["catalog/key"]
    other = processes.rings[1]
    for process in other:
        process.start()
    time.sleep(4)
    for process in other:
        process.stop(signal.SIGTERM)
        for name in ("roster", "roster.copy"):
            (process.dir / name).unlink()
    for process in other:
        process.start()
    is_ready = soon(lambda: all(process.ready() for process in other), 30)
    states, bad = [process.why() for process in other], unreadable(other[0], objects, 3)
conclude(not is_ready, f"the ring says {states}; of its own keys {tally(bad)}")
