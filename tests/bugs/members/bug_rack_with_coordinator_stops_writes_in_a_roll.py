"""Below level 84, no node saves a write for 26 s if the coordinator and the stream's writer lose the store together.

Kind: outage
Promise: W7 (a writer that the store fails gives its stream up)
Takes: ordinary fault, in a roll from 0.7.0 or after a lowering
Shows: always
Trigger: Twelve nodes are held at the previous release's level. The four oldest and the writer lose their links to the store. The control cuts off only the writer.
Cause: crates/log/src/exchange.rs, `doubt`. The sealer excuses a silent coordinator if its own read of the tail is slow. That read goes through the writer.
Siblings: bug_rack_without_store_evicted_in_pairs.py
"""

import os
import signal
import time

from finding import CONTROL, conclude
from history.rig import Rig, wait_for
from traffic import Traffic, members

# Nodes without the store are evicted after 24 s in any case.
WATCHED, LIMIT = 60, 20

rig = Rig(12, "--grace", "0s")
founder, *later = rig.nodes
del rig.nodes[1:]
this, founder.argv[0] = founder.argv[0], os.environ["WINDLASS_PREVIOUS_BINARY"]
with rig:
    founder.save("plant0", "t v=1i 1")
    assert founder.call("POST", "/api/upgrade/hold")[0] == 200
    founder.stop(signal.SIGTERM)
    founder.argv[0] = this
    rig.nodes += later
    for node in rig.nodes:
        node.start()
        wait_for(f"{node} to be ready", node.ready)
    with Traffic(rig, 1) as traffic:
        time.sleep(4)
        rack = {*rig.writers(), *members(rig)[: 0 if CONTROL else 4]}
        healthy, began = [node for node in rig.nodes if node not in rack], time.monotonic()
        rig.cut((node, store) for node in rack for store in rig.stores)
        while time.monotonic() < began + WATCHED and not any(it.served for it in traffic.between(began + 2, began + WATCHED, "write", healthy)):
            time.sleep(1)
        gap = traffic.longest_gap(began, time.monotonic(), "write", healthy)
conclude(gap > LIMIT, f"with {len(rack)} of 12 nodes cut from the store, no healthy node saved a write for {gap:.0f} s")
