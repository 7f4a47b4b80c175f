"""The store stops serving although two of its three processes run on their own intact disks, if one crashes and restarts while another is down.

Kind: outage
Promise: S2, W7
Takes: two faults
Shows: always
Trigger: Process 2 is killed. Process 1 is then killed, and started again on its own disk. In the control it is stopped with SIGTERM.
Expected: Gets and puts go on with two processes of three.
Got: Every put has 503 for as long as process 2 is away, and /ready says "waiting for" its address.
Cause: crates/store/src/group/recovery.rs:116. After a crash a replica cannot tell its disk from an old copy, so it must hear both others.
Note: After a restart of the machine it must still wait: see journal/store-heals-itself.md.
"""

import signal

from finding import CONTROL, conclude
from rig import need, soon, store

with store("---") as processes:
    first, restarted, dead = processes.all
    first.save("data/a/before", b"before")
    dead.stop()
    first.save("data/a/between", b"between")
    restarted.stop(signal.SIGTERM if CONTROL else signal.SIGKILL)
    restarted.start()
    need(soon(lambda: restarted.http("GET", "/health")[0] == 200, 30), "process 1 does not start")
    serves = soon(lambda: first.put("data/a/after", b"after") == 200, 30 if CONTROL else 10)
    figures = f"a put {'is' if serves else 'is not'} acknowledged, and /ready says {restarted.why()!r}"
conclude(not serves, figures)
