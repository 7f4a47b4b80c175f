"""A write that waits for a new column goes on after its client has closed, if a line break followed its body, and replaces a later value.

Kind: loss
Promise: W24: a write with no clear answer can apply late, "but not over a write or deletion that was sent after its 504, or after its node saw the
    client go" (docs/start/guarantees.md)
Takes: a rare combination: a short cut, and a client that pipelines or ends its body with an extra CR LF, which RFC 9112 tells servers to pass over
Shows: always
Trigger: One node's packets to the others are dropped for a moment. A client sends it v=1 with a new field, and CR LF in a later packet. It gives up and
    closes its socket. v=2 is saved through another node, and the link heals. The control sends no CR LF.
Expected: the point stays 2.
Got: it is 1, on every node.
Cause: `poll_end` in crates/server/src/listener/socket.rs peeks at the socket, and is pending while any byte is unread. HTTP reads none until the answer
    has gone out, so `hung_up` never learns of the close, though the kernel has it.
Siblings: By the code, `poll_end` of listener/secure.rs does the same under TLS.
"""

import time

from finding import CONTROL, conclude
from rig import Rig, write_path

TRIES = 3

replaced = 0
with Rig(4, "--memory", "512MiB", stores=1) as rig:
    rig.nodes[0].save("plant", "t,s=first v=0i 1")
    for at in range(TRIES):
        healthy = rig.writers()[0]
        slow = rig.besides(healthy, rig.coordinator(), *rig.owners("plant"))
        slow.save("plant", f"t,s=s{at} v=0i 1")
        rig.cut([(slow, node) for node in rig.nodes])
        with slow.begin("POST", write_path("plant"), f"t,s=s{at} v=1i,new{at}=1 1") as client:
            time.sleep(0.1)
            client.sendall(b"" if CONTROL else b"\r\n")
            time.sleep(0.1)
        time.sleep(0.2)
        healthy.save("plant", f"t,s=s{at} v=2i 1")
        sql = f"SELECT v FROM t WHERE s = 's{at}'"
        assert healthy.rows("plant", sql) == [{"v": 2}]
        rig.heal()
        time.sleep(3)
        replaced += all(node.rows("plant", sql) == [{"v": 1}] for node in rig.nodes)
conclude(replaced > 0, f"{replaced} of {TRIES} acknowledged values were replaced by an older write whose client had closed its connection")
