"""An empty replacement that first hears a process of a history that was given up takes that side, and never joins.

Kind: outage
Promise: "To replace it, start a process with the same `--index` on an empty folder" (docs/operate/store.md).
Takes: rare faults
Shows: always
Trigger: A first ring has accepted a loss without the second, and serves beside one process of that. Its process 2 is replaced by an empty one, which
    reaches that process before its neighbours. In the control that process starts later.
Got: The replacement never joins. Its groups stay one replica short.
Cause: crates/store/src/peer/forks.rs treats the seats that an empty process has heard of as its own.
Siblings: None known.
"""

import time

from finding import CONTROL, conclude
from fork import fork
from rig import need, soon, store

with store("---") as processes:
    fork(processes)
    (*neighbours, replaced), (rival, *_) = processes.rings
    replaced.stop()
    replaced.wipe()
    for process in neighbours:
        processes.cut(process, replaced)
    replaced.start()
    if not CONTROL:
        rival.start()
        need(soon((replaced.dir / "roster").exists, 20), "the replacement hears nobody")
    processes.heal()
    has_joined = soon(lambda: replaced.gauges("objects").get(0), 20)
    if CONTROL:
        rival.start()
    time.sleep(1)
    serves = soon(lambda: neighbours[0].get("catalog/first") == (200, b"first"), 10)
    is_mixed = rival.address in neighbours[0].status()
conclude(
    is_mixed or not (has_joined and serves),
    f"the rival is in the roster: {is_mixed}; the replacement has been filled: {has_joined}; its neighbours serve: {serves}",
)
