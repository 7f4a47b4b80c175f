"""If half the nodes lose the store and take no calls, but can still call out, the healthy half resigns over and over, and the cluster serves almost nothing.

Kind: outage
Promise: W7, W9
Takes: rare faults
Shows: always
Trigger: of 10 nodes in two zones, those of one zone lose the store, and the other zone's calls to them are dropped. Their own calls to the other zone
    still pass. The other 5 reach each other and the store throughout. In the control the calls are dropped both ways.
Expected: "The other nodes serve while half the nodes are down": the 5 that have the store evict the rest within seconds, as in the control.
Got: the healthy nodes resign, join again after 6 s, and resign again, about 5 times each in 45 s. The nodes without the store stay members, and
    no query is answered anywhere for 44 s.
Cause: crates/cluster/src/detector.rs:329 and :345. A node without a majority resigns if a silent member has pinged it. A ping does not say that its
    sender has lost the store (crates/cluster/src/probe.rs:37), so the only nodes that can work give way to nodes that cannot even commit.
Siblings: none seen.
"""

import time

from finding import CONTROL, conclude
from history.rig import Rig
from traffic import Traffic, evictions, members

WATCHED, SETTLED = 45, 32

with Rig(10) as rig, Traffic(rig) as traffic:
    time.sleep(1)
    order = members(rig)
    broken, healthy = order[::2], order[1::2]
    cuts = [(node, other) for node in healthy for other in broken] + [(node, store) for node in broken for store in rig.stores]
    began = time.monotonic()
    rig.cut(cuts + [(node, other) for node in broken for other in healthy if CONTROL])
    time.sleep(WATCHED)
    late = traffic.between(began + SETTLED, began + WATCHED, nodes=healthy)
    assert late
    failed, left = sum(not it.served for it in late), sum(evictions(healthy).values())
    gap = traffic.longest_gap(began, began + WATCHED, "query")
conclude(
    failed > len(late) // 10,
    f"healthy nodes left {left} times; from {SETTLED} s on they failed {failed} of {len(late)} requests; no query was answered for {gap:.0f} s",
)
