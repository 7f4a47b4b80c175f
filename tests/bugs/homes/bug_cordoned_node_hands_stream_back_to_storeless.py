"""If the nodes outside a cordon lose the store, the cordoned one hands each stream straight back to them, so no write is saved for 25 s.

Kind: outage
Promise: Z5, "If all the other nodes fail, the cordoned ones work until one is back" (docs/operate/zones.md); W37, a writer that cannot use the store gives its
    stream to a peer after about 5 s (crates/stream/README.md); L16, nodes serve within 15 s beside a fault
Takes: an ordinary fault during a cordon
Shows: always
Trigger: One of three nodes is cordoned. The other two lose their links to the store, and keep those to their peers. The control has no cordon.
Cause: Only one of the two is sidelined, since half of the members must be left (crates/cluster/src/liveness/loss.rs, `can_spare`). The other keeps the
    cordon in force (crates/catalog/src/duty.rs, `is_cordoned`). The healthy node seals the streams, and at once ends its generation in favour of the node
    that it has just relieved (crates/stream/src/writer/follow.rs, `heir`), with no trial of its store. That lasts until the eviction after 24 s.
Siblings: four of six nodes, beside a cordoned zone of two. By reading, if only large puts fail nobody is evicted, and it lasts as long as the fault.
"""

import time

from finding import CONTROL, conclude
from rigs import rig_of

history = rig_of("history")

with history.Rig(3, "--memory", "400MiB", stores=1) as rig:
    *blind, healthy = rig.nodes
    if not CONTROL and (answer := healthy.call("PUT", f"/api/cordon?name={healthy.name}"))[0] != 200:
        raise RuntimeError(f"the cordon got {answer}")
    healthy.save("plant", "turbine kw=1i 1")
    time.sleep(3)
    rig.cut([(node, rig.stores[0]) for node in blind])
    began = time.monotonic()
    healthy.save("plant", "turbine kw=2i 2")
    waited = time.monotonic() - began
    conclude(waited > 15, f"the healthy node saved its first write after {waited:.0f} s")
