"""An empty replacement is not ready while a further ring of an earlier store at the same addresses is running.

Kind: outage
Promise: S6
Takes: rare faults
Shows: always. 0.8.0 does not have it.
Trigger: The first ring of a grown store founds a new store on purpose, as for a restore, and is restarted. Its process 2 is replaced by an empty one. The
    machines of the old second ring then start. In the control they stay off.
Got: The replacement says that "this store was founded on empty folders", and that the older store's disks should be put back. Its /ready has 503 for
    as long as that ring runs, while its two peers are ready.
Cause: crates/store/src/peer/forks.rs, `note_stranger`, goes by `began_blank`, which holds for a run that has joined a store as for one that has founded it.
Siblings: None known.
"""

import signal
import time

from finding import CONTROL, conclude
from rig import soon, start_all, store, until_ready

with store("---") as processes:
    first, replaced = processes.rings[0], processes[2]
    start_all(added := processes.add("---"))
    for process in processes.all:
        process.stop()
    processes.forget_growth()
    for process in first:
        process.wipe()
        process.start(found=True)
    until_ready(first)
    first[0].save("catalog/key", b"restored")
    for process in first:
        process.stop(signal.SIGTERM)
        start_all([process])
    replaced.stop()
    replaced.wipe()
    start_all([replaced])
    for process in [] if CONTROL else added:
        process.start()
    time.sleep(4)
    is_ready, said = soon(replaced.ready, 8), [process.why() for process in first]
conclude(not is_ready, f"the three processes say: {said}")
