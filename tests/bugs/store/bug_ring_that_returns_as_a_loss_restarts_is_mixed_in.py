"""A ring that returns while the processes that have just accepted a loss are restarted undoes what those have acknowledged.

Kind: loss
Promise: "When the two sides meet, they take nothing from each other ... Nothing is freed" (docs/operate/store.md).
Takes: rare faults
Shows: mostly
Trigger: Processes 0 and 1 are retired into a second ring. That is paused, and the first accepts a loss on a copy from before the growth. It is killed as soon
    as it has acknowledged a put, and starts again once the second has woken. In the control it is killed once it is ready.
Got: The second ring serves on, and the acknowledged key gets 404.
Cause: crates/store/src/group/leader.rs takes puts in a new era before any roster shows it.
Siblings: bug_ring_that_returns_before_a_loss_is_announced_is_mixed_in.py
"""

import signal
import time

from finding import CONTROL, conclude
from fork import lose_first_ring
from rig import need, soon, store, until_ready

with store("---") as processes:
    lose_first_ring(processes, pauses=True)
    first, away = processes.rings
    for process in first:
        process.start("--accept-loss")
    deadline = time.monotonic() + 40
    while first[2].put("catalog/since", b"since") != 200:
        need(time.monotonic() < deadline, "the first ring takes no put")
    until_ready(first if CONTROL else [])
    for process in first:
        process.stop()
    for process in away:
        process.send(signal.SIGCONT)
    for process in first:
        process.start()
    soon(lambda: all("different histories" in it.why() for it in away), 20)
    hidden = not soon(lambda: away[0].get("catalog/since")[0] != 404, 5)
    for process in away:
        process.stop()
    is_kept = soon(lambda: first[2].get("catalog/since") == (200, b"since"), 30)
conclude(hidden or not is_kept, f"the second ring has 404 for the acknowledged key: {hidden}; the first has kept it: {is_kept}")
