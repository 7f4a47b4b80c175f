"""On a slow store, a token's write to a default policy is answered only after 6 s, when Telegraf has given up at 5 s.

Kind: other
Promise: P5 (docs/start/guarantees.md: "A node gives up on a write after 4 s")
Takes: ordinary fault
Shows: always, in some of the writes, as it depends on the reads that are under way
Trigger: each read of the catalog's log takes 2.7 s. A scoped token sends to `/write` with no policy. The control sends the operator's own token.
Expected: an answer within 5 s.
Got: 503 after more than 6 s.
Cause: crates/server/src/access.rs (`identify`) and routes/legacy.rs (`write_target`) each read the log's tail with 4 s of patience of their own. The
    write's one time limit is first looked at after both.
Siblings: `check_wall` adds up to 2 s for a token that expires, and `WritePermit::in_session` 4 s after a wait in the database's queue.
"""

import time

from cluster import up
from finding import CONTROL, conclude
from proxy import Request, minio
from rig import User, need, token


def slow(request: Request) -> bytes:
    if request.method == "GET" and "catalog/log/" in request.key:
        time.sleep(2.7)
    return request.forward()


with minio() as gateway, up("--nodes", "1", *gateway.flags, "--", "--threads", "2") as cluster:
    operator, answers = User(cluster), []
    operator.must("CREATE DATABASE plant WITH DURATION 7d NAME week")
    agent = operator if CONTROL else token(cluster, "agent", "--write", "plant")
    need(agent.write_v1("plant", "m v=1i") == 204, "a write")
    gateway.rule = slow
    for at in range(4):
        time.sleep(at * 0.4)
        began = time.monotonic()
        answers.append((agent.write_v1("plant", "m v=1i"), round(time.monotonic() - began, 1)))

conclude(any(seconds > 5.5 for _, seconds in answers), f"the statuses and seconds were {answers}")
