"""A steward that reaches nobody evicts a node that has all the query nodes with it, if a third is cut off too. Five of six nodes then serve nothing.

Kind: outage
Promise: W9, "A node that is cut off evicts nobody" (tools/check/README.md); query nodes count "between sides that have equally many other members"
    (crates/cluster/README.md)
Takes: a rare combination: two of three ordinary nodes lose their peers at once, and still reach the store
Shows: always. In 0.8.0 the side of four stays
Trigger: Three nodes and three query nodes. The steward and the second node are each cut off from all others. In the control only the steward is.
Expected: the third node and the query nodes serve.
Got: only the steward does.
Cause: By `votes` (crates/cluster/src/majority.rs) the side of four is a minority, since it is weighed against all silent members together. It gives way to the
    steward's heartbeat and writes none of its own (`judge_in_minority`, crates/cluster/src/detector.rs).
Siblings: If those two nodes are paused instead, the other four stall for 4 s. In 0.8.0 it is under a second.
"""

import time

from finding import CONTROL, conclude
from rigs import rig_of

history = rig_of("history")

rig = history.Rig(6, "--memory", "400MiB", stores=1)
for node in rig.nodes[3:]:
    node.argv += ["--role", "query"]
with rig:
    for node in rig.nodes:
        node.save("plant", "turbine kw=1i 1")
    time.sleep(1)
    rig.cut(history.between(rig.nodes[: 1 if CONTROL else 2], rig.nodes))
    time.sleep(14)
    serving = [node for node in rig.nodes if node.write("plant", "turbine kw=2i 2", seconds=2) == 204]
    if not all(process.alive() for process in rig.processes):
        raise RuntimeError("a process has exited")
    conclude(not set(serving) & set(rig.nodes[2:]), f"14 s after the cut, writes are saved by {serving}")
