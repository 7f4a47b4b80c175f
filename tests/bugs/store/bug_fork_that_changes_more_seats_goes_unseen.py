"""A ring that was away during --accept-loss is mixed with the other history, if the other side has changed more seats since than it had.

Kind: loss
Promise: "When the two sides meet, they take nothing from each other ... Nothing is freed" (docs/operate/store.md).
Takes: rare faults
Shows: always
Trigger: Processes 0 and 1 are retired into a second ring. That is stopped, and the first accepts a loss on a copy from before the growth. It grows by
    other machines, and retires all three of its own. The ring that was away starts. In the control the first ring neither grows nor retires any.
Got: No process speaks of two histories. The ring takes the other side's seats, and an acknowledged key gets 404.
Cause: crates/store/src/seating.rs, `forks_from`, compares how many changes each side has had in all, and not how many the later era began with.
Siblings: None known.
"""

from finding import CONTROL, conclude
from fork import fork
from rig import need, soon, start_all, store, tally, unreadable

with store("---") as processes:
    fork(processes)
    first, away = processes.rings[0], processes.rings.pop()
    first[0].save("catalog/since", b"since")
    if not CONTROL:
        start_all(added := processes.add("---"))
        for process in first:
            added[0].retire(process)
        need(soon(lambda: all(it.why().startswith("retired") for it in first), 120), "the processes are not retired")
    for process in away:
        process.start()
    is_seen = soon(lambda: all("different histories" in it.why() for it in away), 15)
    # Either the operator can choose a side, or the one store that there is has every put.
    if is_seen:
        for process in set(processes.all) - set(away):
            process.stop()
        first[2].wipe()
        first[2].peers = away[0].peers
        first[2].start()
    bad = unreadable(away[0], {"catalog/key": b"body"} | ({} if is_seen else {"catalog/since": b"since"}), 30)
conclude(bool(bad), f"the fork was seen: {is_seen}; of the acknowledged objects, {tally(bad)}")
