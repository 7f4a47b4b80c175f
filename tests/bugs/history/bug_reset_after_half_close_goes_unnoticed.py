"""A write that waits for a new column goes on after its half-closed client has reset the connection, and replaces a value that was acknowledged later.

Kind: loss
Promise: W24: a write with no clear answer can apply late, "but not over a write or deletion that was sent after its 504, or after its node saw the
    client go" (docs/start/guarantees.md)
Takes: an ordinary fault, and a client that closes its sending side, as `nc -N` does
Shows: always
Trigger: One node's packets to the others are dropped for a moment. A client sends it v=1 with a new field and closes its sending side. It gives up
    after 0.3 s and closes the socket, which resets the connection. Once the node's kernel has ended that connection, v=2 is saved through another
    node, and the link heals. In the control the client keeps both sides open until it gives up.
Expected: the point stays 2.
Got: it is 1, on every node.
Cause: crates/server/src/listener/connection.rs:116-119 asks once whether a client that has finished sending still reads. If it does, `hung_up` is
    pending for ever, so nothing watches for a later reset. The request stays alive, and is saved once its column is there.
Siblings: A client that closes its sending side only when it gives up, and the socket a moment later, showed it too. By the code, a query or an order
    of such a client is not cancelled either.
"""

import socket
import subprocess
import time

from finding import CONTROL, conclude
from rig import Rig, wait_for, write_path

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
            nodes_end = ["ss", "-Htn", f"sport = :{slow.port} and dport = :{client.getsockname()[1]}"]
            if not CONTROL:
                client.shutdown(socket.SHUT_WR)
            time.sleep(0.3)
        wait_for("the node's end of the connection to go", lambda: not subprocess.check_output(nodes_end))
        time.sleep(0.1)
        healthy.save("plant", f"t,s=s{at} v=2i 1")
        sql = f"SELECT v FROM t WHERE s = 's{at}'"
        assert healthy.rows("plant", sql) == [{"v": 2}]
        rig.heal()
        time.sleep(3)
        replaced += all(node.rows("plant", sql) == [{"v": 1}] for node in rig.nodes)
conclude(replaced > 0, f"{replaced} of {TRIES} acknowledged values were replaced by an older write whose connection had been reset")
