"""One process that moves to a new address never joins, if the others that its `--peers` names are retired.

Kind: outage
Promise: S40, S23
Takes: plain use
Shows: always
Trigger: Three processes are grown to six, and processes 1 and 2 are retired and switched off. Process 0 moves to a new address with its disk, and
    changes only that in its --peers. In the control it restarts at the same address.
Expected: It serves again, as under 0.8.0. The runbook asks only "a whole ring that moves" to name every ring.
Got: It waits, and answers 503, until it is restarted with a longer --peers, which `/ready` does ask for. Its groups have two replicas meanwhile.
Cause: crates/store/src/peer/gossip.rs, `open`. A process that has moved forgets the stored addresses of the rings that --peers does not name, even if all
    the other addresses in its --peers are as stored.
Siblings: A whole first ring that moves is ready, though it cannot reach the second.
"""

import signal

from finding import CONTROL, conclude
from rig import PORT, need, soon, start_all, store

with store("---") as processes:
    moved, *retired = processes.all
    moved.save("catalog/key", b"value")
    start_all(processes.add("---"))
    for process in retired:
        moved.retire(process)
    need(soon(lambda: all(it.why().startswith("retired") for it in retired), 120), "the processes are not retired")
    for process in [*retired, moved]:
        process.stop(signal.SIGTERM)
    if not CONTROL:
        address = f"127.0.0.99:{PORT}"
        moved.peers, moved.address = moved.peers.replace(moved.address, address), address
    moved.start()
    is_ready = soon(moved.ready, 15)
    why, status = moved.why(), moved.get("catalog/key")[0]
conclude(not is_ready, f"a get has {status}, and /ready says: {why}")
