"""A zone that can be called, but cannot call the others, keeps its work for 24 s, and its store process is handed the lead again and again.

Kind: outage
Promise: "a cluster of three zones serves on when a node, a link or a whole zone fails" (docs/operate/zones.md)
Takes: ordinary fault
Shows: always
Trigger: no connection that a process of one zone opens to another zone passes a packet, as after a wrong egress rule. The control cuts both ways.
Expected: the zone's work moves within seconds, and the store's leaders leave it once.
Got: the lead is handed to the zone about every 3 s, and each time the group has no leader until the others elect one.
Cause: crates/store/src/group/succession.rs. A follower that takes entries promptly counted as fit to lead, but a leader must make the calls.
    In crates/cluster/src/liveness/store.rs, each such gap also made the judges forget what they had counted against the zone's nodes.
"""

import time

from finding import CONTROL, conclude
from history.rig import Rig
from traffic import Traffic

WATCHED, SETTLING = 20, 10

rig = Rig(6)
for processes in (rig.nodes, rig.stores):
    for at, process in enumerate(processes):
        process.argv += ["--zone", "abc"[at % 3]]
with rig, Traffic(rig, 12) as traffic:
    time.sleep(3)
    lost = rig.nodes[1::3] + rig.stores[1::3]
    others = [it for it in rig.processes if it not in lost]
    outward = [(source, target) for source in lost for target in others]
    began = time.monotonic()
    rig.cut(outward + [pair[::-1] for pair in outward if CONTROL])

    def hand_overs() -> int:
        return sum(store.log.read_text().count("successor=1") for store in rig.stores)

    time.sleep(2)
    before = hand_overs()
    time.sleep(WATCHED - 2)
    handed, late = hand_overs() - before, traffic.between(began + SETTLING, began + WATCHED, nodes=others)
failed = sum(not it.served for it in late)
assert late, "no request ended"
conclude(handed > 0 or failed > 0, f"the zone was handed the lead {handed} times; from {SETTLING} s on, {failed} of {len(late)} requests to the others failed")
