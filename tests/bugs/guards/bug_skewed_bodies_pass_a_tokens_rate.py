"""With more than 8 nodes, a token whose bodies begin with long strings gets many times its rate, and is counted a fraction of its points.

Kind: other
Promise: LS1 (`--points-per-second` "bounds the field values that a token writes", and holds "for the whole cluster")
Takes: plain use
Shows: always. 0.8.1 has no limit on a rate.
Trigger: Each body has 32 lines with a long string, and then 2,000 short readings. In the control the strings are short.
Expected: The token saves what its rate allows, and `system.tokens` has the points that were saved.
Cause: crates/door/src/write/tab.rs pays for a body by the density of its first lines, and a node that refers it to its home never learned better.
Fix: the home tells the receiver how many points it has saved.
"""

import time

from cluster import up
from finding import CONTROL, conclude
from guards_rig import new_token, save, write

RATE, SECONDS, NOTES, READINGS = 2000, 6, 32, 2000
NOTE = "x" * (1 if CONTROL else 700)

with up("--nodes", "9", "--store-nodes", "1", "--", "--memory", "320MiB", "--threads", "1") as cluster:
    save(cluster, "plant", 'log,id=a text="a" 0\nmeter,id=a v=1 0')
    began, saved, turn = time.monotonic(), 0, 0
    token = new_token(cluster, "agent", "--write", "plant", "--points-per-second", str(RATE))
    while time.monotonic() < began + SECONDS or not saved:
        turn += 1
        lines = [f'log,id=a text="{NOTE}" {at}' for at in range(NOTES)] + [f"meter,id=a v=1 {at}" for at in range(READINGS)]
        status = write(cluster.nodes[turn % 9].url, token, "plant", "\n".join(lines))[0]
        assert status in (204, 503), status
        saved += len(lines) * (status == 204)
        time.sleep(0.05)
    allowed = RATE * (1 + time.monotonic() - began) + 2 * len(lines)
    counted = cluster.query("plant", "SELECT points FROM system.tokens WHERE token = 'agent'")[1][0]["points"]
conclude(saved > 1.25 * allowed or counted < saved * 0.8, f"{saved} points were saved where {allowed:.0f} were allowed, and {counted} were counted")
