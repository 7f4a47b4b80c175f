"""While the link between a node and a stream's writer is broken, an overwrite through that node gets 503, and the writes of all other nodes are slowed.

Kind: outage
Promise: W7, W21; crates/stream/README.md, by which a caller's requests go through a peer
Takes: ordinary fault
Shows: always
Trigger: The link between the writer and one node drops all packets. Another node writes a point, and then that one overwrites it.
    In the control it writes a new point.
Expected: As on release 0.5.0, the batch goes through the third node and gets 204 within 0.2 s.
Got: 503 after 4 s, "a shard or its stream is moving to another node".
Cause: crates/stream/src/awaited.rs:64. The writer asks the receiver directly whether its client waits, though the batch came through a peer, and
    takes silence for a no. Each resend is contested anew, by the points of its own refused copy (crates/stream/src/writer/append.rs:245), and
    holds all later slots for 250 ms.
Siblings: history/slow_link_refuses_overwrites. A new point fails too, if the stream has taken more rows since that node's last write than the
    writer remembers: 1.2 million were enough with the default memory.
"""

import time

from finding import CONTROL, conclude
from rig import Rig, between, write_path

with Rig(3) as rig:
    rig.nodes[0].save("plant", "t v=0i 1")
    time.sleep(1)
    writer = rig.writers()[0]
    far = rig.besides(writer, rig.coordinator())
    far.save("plant", "t v=0i 1")
    rig.cut(between([writer], [far]))
    writer.save("plant", "t v=1i 2")
    began = time.monotonic()
    answer = far.call("POST", write_path("plant"), f"t v=2i {3 if CONTROL else 2}")
    took = time.monotonic() - began
conclude(answer[0] != 204, f"after {took:.1f} s the write got {answer}")
