"""In a cluster of three, a stream goes back to the node that gave it up because it cannot put, although the third node is healthy.

Kind: outage
Promise: W7, crates/stream/README.md (a writer that was relieved is "everybody's last choice as a writer")
Takes: rare faults
Shows: nearly always in a round. It does not if the stuck node is the first to miss the writer
Trigger: Of three nodes, the stream's writer loses its packets of over 1,500 bytes to the store, and gives the stream to a peer. That peer is then
    paused, and the third node is sent a write. In the control the first fault has ended by then.
Expected: The stream goes to the third node, and the write gets 204.
Got: The node that cannot put seals the generation. All writes get 504 or 503 for about 14 s.
Cause: crates/stream/src/link.rs, `hear_appeal`. A caller asks a peer to confirm a writer's silence, and that peer makes itself the writer. The only
    peer is the unfit one, and the caller is never considered.
Siblings: bug_stream_goes_back_to_stuck_writer.py
"""

import random
import signal
import time

from finding import CONTROL, conclude
from history.rig import Rig, wait_for

BODY, ROUNDS = "\n".join(f"t,s=s{n} v={random.random()} 1" for n in range(2000)), 2

for _ in range(ROUNDS):
    with Rig(3, "--grace", "0s", stores=1) as rig:
        rig.nodes[0].save("plant", BODY)
        wait_for("one writer", lambda: len(rig.writers()) == 1)
        struck = rig.writers()[0]
        rig.cut(large=[(struck, rig.stores[0])])
        rig.besides(struck).save("plant", BODY)
        time.sleep(2)
        wait_for("another writer", lambda struck=struck: set(rig.writers()) - {struck})
        relief = next(it for it in rig.writers() if it is not struck)
        healthy = rig.besides(struck, relief)
        if CONTROL:
            rig.heal()
        relief.send(signal.SIGSTOP)
        status = healthy.write("plant", BODY)
        heirs = [node for node in (struck, healthy) if node.metric("streams")]
    if is_back := struck in heirs and status != 204:
        break
conclude(is_back, f"{struck} had been relieved; the stream went to {heirs}, and a write at {healthy} got {status}")
