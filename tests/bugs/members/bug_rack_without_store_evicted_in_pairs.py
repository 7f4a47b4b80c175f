"""When a rack of nodes loses the store, its nodes are evicted two at a time, 24 s apart, and the cluster saves no write for minutes.

Kind: outage
Promise: W7, L15 (X40 and crates/cluster/README.md give 24 s as the limit)
Takes: ordinary fault
Shows: always
Trigger: of 16 nodes, 6 that joined one after another lose their links to the store and keep those to their peers. The stream's writer is the oldest
    of the 6. The other 10 nodes and the store are sound. The control cuts off only the writer and the member after it.
Expected: all that have been without the store for 24 s are evicted, and the other nodes take writes again, as in the control.
Got: no node saves a write for 77 s. The time grows by 24 s for every two nodes, so a rack of 20 would stop all writes for 4 minutes.
Cause: crates/cluster/src/detector.rs:147 and :171. Only a member's two watchers judge whether it has lost the store, and those in the same rack
    cannot. The first healthy member times its two predecessors, and starts from nothing on the next two once those are gone. A probe's answer
    does not say how long the store has been silent, and the sample that finds other such members (:190) is not used to evict them.
Siblings: history/bug_two_nodes_without_store_stop_writes.py is the first 24 s. While the steward is in the rack, no shard gets a new owner either.
Note: crates/node/tests/membership/failures.rs:118 needs several such nodes to be members still after 15 s. Keep the 24 s, and run it for all of them at once. A
    fix of history/two_nodes_without_store_stop_writes that moves the stream would pass this too.
"""

import time

from finding import CONTROL, conclude
from history.rig import Rig, wait_for
from traffic import Traffic, members

WATCHED, LIMIT = 80, 36

rig = Rig(16)
later = rig.nodes[6:]
del rig.nodes[6:]
with rig:
    rig.nodes[0].save("plant0", "t v=1i 1")
    for node in later:
        node.start()
        wait_for(f"{node} to be ready", node.ready)
    rig.nodes += later
    with Traffic(rig, 1) as traffic:
        time.sleep(2)
        order = members(rig)
        first = order.index(rig.writers()[0])
        rack = order[first : first + (2 if CONTROL else 6)]
        assert len(rack) == (2 if CONTROL else 6), f"the writer is member {first}"
        healthy, began = [node for node in rig.nodes if node not in rack], time.monotonic()
        rig.cut((node, store) for node in rack for store in rig.stores)
        while time.monotonic() < began + WATCHED and not any(it.served for it in traffic.between(began + 2, began + WATCHED, "write", healthy)):
            time.sleep(1)
        gap = traffic.longest_gap(began, time.monotonic(), "write", healthy)
conclude(gap > LIMIT, f"with {len(rack)} of 16 nodes cut from the store, no healthy node saved a write for {gap:.0f} s")
