"""Unfinished requests to the console's sign-in, which needs no token, take the memory for bodies, and tenants' writes get 503.

Kind: outage
Promise: T1, L2
Takes: plain use
Shows: always
Trigger: a client with no token begins 300 requests to /api/console/sign-in, and sends all but the end of each 1 MiB body. The node has 512 MiB.
    The control sends them to /api/console/link, which needs a token.
Expected: the writes are saved, as on release 0.5.0, which reads no body without a token. A code has 48 characters.
Got: writes get 503, "this database is being sent more than the cluster can save", for as long as the bodies may take, which is 90 s.
Cause: crates/server/src/routes/links.rs:42 reads a `Document`, of up to 1 MiB, against the budget that writes use (routes/input.rs:81).
Siblings: none seen.
"""

import contextlib
import time

from cluster import up
from finding import CONTROL, conclude
from rig import User, need

PATH, SIZE = f"/api/console/{'link' if CONTROL else 'sign-in'}", 1 << 20
LINES = "\n".join(f"m v={n} {n + 1}" for n in range(100_000))

with up("--nodes", "1", "--store-nodes", "1", "--", "--threads", "2", "--memory", "512MiB") as cluster, contextlib.ExitStack() as held:
    operator, stranger = User(cluster), User(cluster, "none")
    need(operator.write("plant", LINES) == 204, "a write")
    for _ in range(300):
        with contextlib.suppress(OSError):
            connection = held.enter_context(stranger.begin("POST", PATH, SIZE))
            connection.settimeout(0.1)
            connection.sendall(b" " * (SIZE - 10))
    time.sleep(1)
    statuses = [operator.write("plant", LINES) for _ in range(3)]

conclude(204 not in statuses, f"beside 300 unfinished requests without a token, writes got {statuses}")
