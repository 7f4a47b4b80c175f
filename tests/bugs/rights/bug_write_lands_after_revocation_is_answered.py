"""A row of a revoked token appears after the revocation was answered.

Kind: leak
Promise: "A request that is under way makes no further change" (docs/operate/securing.md)
Takes: an ordinary fault: the store is slow for a second
Trigger: The put that saves an `INSERT`'s row is slow, and its token is revoked meanwhile. In the control the statement ends first.
Cause: The revocation was answered at its commit, without a wait for the slots in flight (crates/server/src/routes/configure/tokens.rs).
"""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import up
from finding import CONTROL, conclude
from proxy import Request, minio
from rig import SMALL, User, need, post, rows, token

with minio() as gateway, up("--nodes", "1", *gateway.flags, "--", *SMALL) as cluster:
    operator, is_held = User(cluster), threading.Event()
    need(operator.write("plant", "m v=1 1") == 204, "a write")
    writer = token(cluster, "writer", "--write", "plant")

    def rule(request: Request) -> bytes:
        if request.method == "PUT" and b"latecomer" in request.body:
            is_held.set()
            time.sleep(1)
        return request.forward()

    gateway.rule = rule
    insert = ThreadPoolExecutor(1).submit(post, writer, "plant", "INSERT INTO m (time, id, v) VALUES (now(), 'latecomer', 2)")
    need(is_held.wait(30), "the row to reach the store")
    if CONTROL:
        insert.result()
    need(operator.call("DELETE", "/api/v3/configure/token", token_name="writer")[0] == 200, "the revocation")
    before = rows(operator, "plant", "SELECT v FROM m")
    insert.result()
    after = rows(operator, "plant", "SELECT v FROM m")

conclude(len(before) != len(after), f"{len(before)} rows once the revocation was answered, and {len(after)} later")
