"""Two nodes that lose their links to one zone make that zone's healthy nodes resign and stay out, while the two stay members.

Kind: outage
Promise: W9, W7
Takes: ordinary fault
Shows: always
Trigger: 14 nodes have joined from two zones in turn. The 2 newest lose their links to the 6 nodes of the other zone. Those 6 reach every other
    node and the store throughout. In the control only the newest node loses those links.
Expected: "A node is not evicted for another's fault." The two with the bad links leave, as the one does in the control, and the other 12 serve on.
Got: within 30 s all 6 have resigned, and they refuse every write while the links are down. The two are still members.
Cause: crates/cluster/src/detector.rs:289. A node that misses two members which a witness reaches takes the fault for its own, although those two each miss
    six. Nothing compares the counts, so whoever notices first resigns, and then the next. None can join again while the two are members
    (crates/cluster/src/admission.rs:116).
Siblings: if the zones joined one after the other, 3 or 4 nodes resign in turn before the two are evicted, since the witnesses are the members that
    joined just before (detector.rs:309). With a broken link between two of three zones, parts of both leave.
Note: crates/cluster/README.md gives the rule by which they resign, and crates/node/tests/membership/failures.rs:60 needs it for one node with several bad links. Compare
    the counts, and keep the rule.
"""

import time

from finding import CONTROL, conclude
from history.rig import Rig, between
from traffic import evictions, members

WATCHED = 30

with Rig(14) as rig:
    rig.nodes[0].save("plant", "t v=1i 1")
    order = members(rig)
    zone, odd = order[:12:2], order[-1 if CONTROL else -2 :]
    rig.cut(between(zone, odd))
    time.sleep(WATCHED)
    left = [name for name, count in evictions(zone).items() if count]
    failing = [node for node in zone if node.write("plant", "t v=2i 2", 3) != 204]
    staying = [node for node in odd if node.ready()]
conclude(len(left) > len(odd), f"after {WATCHED} s, {len(left)} of the zone's 6 had left and {len(failing)} refused writes; of {odd}, {staying} were ready")
