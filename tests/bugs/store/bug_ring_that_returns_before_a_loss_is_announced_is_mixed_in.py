"""A ring that returns just after --accept-loss, before the others are ready, is mixed with their history.

Kind: loss
Promise: "When the two sides meet, they take nothing from each other ... Nothing is freed" (docs/operate/store.md).
Takes: rare faults
Shows: mostly
Trigger: Processes 0 and 1 are retired into a second ring. That is paused, and the first accepts a loss on a copy from before the growth. The ring wakes
    as soon as they have acknowledged a put. In the control it wakes once they are ready.
Got: The two sides become one store, in which acknowledged keys get 404.
Cause: crates/store/src/peer/forks.rs goes by the seating's era, which the root group announces only after its groups have begun theirs.
Siblings: None known.
"""

import signal
import time

from finding import CONTROL, conclude
from fork import lose_first_ring
from rig import need, soon, store, tally, unreadable, until_ready

with store("---") as processes:
    objects = lose_first_ring(processes, pauses=True)
    first, away = processes.rings
    for process in first:
        process.start("--accept-loss")
    deadline = time.monotonic() + 40
    while first[2].put("catalog/since", b"since") != 200:
        need(time.monotonic() < deadline, "the first ring takes no put")
    until_ready(first if CONTROL else [])
    for process in away:
        process.send(signal.SIGCONT)
    is_seen = soon(lambda: all("different histories" in it.why() for it in away), 10)
    # Either the operator can choose a side, or the one store that there is has every put.
    for process in first if is_seen else []:
        process.stop()
    bad = unreadable(away[0], objects if is_seen else objects | {"catalog/since": b"since"}, 30)
conclude(bool(bad), f"the fork was seen: {is_seen}; of the acknowledged objects, {tally(bad)}")
