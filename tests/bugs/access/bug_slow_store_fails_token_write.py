"""On a slow store, a token's write waits for one read of the catalog more than it needs, and so runs out of time sooner.

Kind: outage
Promise: docs/operate/securing.md (a token's request waits "for one more read of the store")
Takes: ordinary fault
Shows: always
Trigger: each read of the catalog's log takes 700 ms. A token and the operator write in turn. In the control a read takes 350 ms.
Expected: the token's write takes one read more than the operator's, as in release 0.5.0.
Got: two more. At 800 ms for every request to the store, /write to a default policy gets 504 where 0.5.0 gives 204.
Cause: crates/server/src/access.rs. `in_session` wants a read that began in the last 500 ms, which the request's own no longer is when it ends.
Siblings: none seen.
"""

import time

from cluster import up
from finding import CONTROL, conclude
from proxy import Request, minio
from rig import User, need, token

DELAY = 0.35 if CONTROL else 0.7


def slow(request: Request) -> bytes:
    if request.method == "GET" and "catalog/log/" in request.key:
        time.sleep(DELAY)
    return request.forward()


def reads_for_write(user: User, pause: float = 0) -> int:
    """How many it waited for, one after another. The requests cannot be counted, since a slow one is sent again."""
    time.sleep(pause)
    began = time.monotonic()
    need(user.write("plant", "m v=1i 1") == 204, "a write")
    return int((time.monotonic() - began) / DELAY)


with minio() as gateway, up("--nodes", "1", *gateway.flags, "--", "--threads", "2") as cluster:
    operator, agent = User(cluster), token(cluster, "agent", "--write", "plant")
    reads_for_write(operator)
    gateway.rule = slow
    # A write may also wait for a read that is under way, or for the CPU, so the least of several counts is taken.
    usual, with_token = (min(reads_for_write(user, DELAY * turn * 0.7) for turn in range(6)) for user in (operator, agent))

conclude(with_token > usual + 1, f"the token's write took {with_token} reads of the catalog, and the operator's {usual}")
