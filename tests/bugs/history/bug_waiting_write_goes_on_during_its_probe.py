"""A write that waits for a new column is sent after its node has seen the client close, and replaces a value that was acknowledged later.

Kind: loss
Promise: W24: a write with no clear answer can apply late, "but not over a write or deletion that was sent after its 504, or after its node saw the
    client go" (docs/start/guarantees.md)
Takes: a rare combination: a short cut, and a packet from a client that has given up is lost, or takes longer than a write
Shows: always
Trigger: One node's packets to the others are dropped for a moment. A client sends it v=1 with a new field, gives up and closes its socket. v=2 is saved
    through another node, and the link heals. The resets of the closed socket are dropped, as by a firewall. The control lets them pass.
Expected: the point stays 2.
Got: it is 1, on every node.
Cause: A write waits for the verdict on its client only once, at crates/door/src/write/mod.rs:125, before it waits for its column. After a later close,
    crates/server/src/listener/mod.rs:164-171 runs the request for the second that the probe may take.
Siblings: reports/abandoned_change_runs_during_its_probe, for requests that begin after the close. A check at their start would not mend this one.
"""

import subprocess
import time

from finding import CONTROL, conclude
from rig import PORT, Rig, write_path

NODES, TRIES = 4, 4

replaced = 0
with Rig(NODES, "--memory", "512MiB", stores=1) as rig:
    rig.nodes[0].save("plant", "t,s=first v=0i 1")
    rule = "" if CONTROL else f"tcp dport {PORT}-{PORT + NODES - 1} tcp flags rst drop;"
    subprocess.run(["nft", f"add table inet resets {{ chain in {{ type filter hook input priority 0; {rule} }}; }}"], check=True)
    try:
        for at in range(TRIES):
            healthy = rig.writers()[0]
            slow = rig.besides(healthy, rig.coordinator(), *rig.owners("plant"))
            slow.save("plant", f"t,s=s{at} v=0i 1")
            rig.cut([(slow, node) for node in rig.nodes])
            with slow.begin("POST", write_path("plant"), f"t,s=s{at} v=1i,new{at}=1 1"):
                time.sleep(0.1)
            time.sleep(0.1)
            healthy.save("plant", f"t,s=s{at} v=2i 1")
            rig.heal()
            time.sleep(3)
            replaced += all(node.rows("plant", f"SELECT v FROM t WHERE s = 's{at}'") == [{"v": 1}] for node in rig.nodes)
    finally:
        subprocess.run(["nft", "delete table inet resets"], check=True)
conclude(replaced > 0, f"{replaced} of {TRIES} acknowledged values were replaced by an older write whose client had closed its connection")
