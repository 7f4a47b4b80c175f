"""Dropping the default policy during a `SELECT INTO` brings it back without its retention, with rows that no dashboard shows, and its undrop gets 409.

Kind: loss
Promise: E2, E4, docs/reference/influxql.md ("a request that names no policy means the default one")
Takes: plain use
Shows: always
Trigger: `SELECT * INTO plant..m` names no policy. The default policy `week` is dropped once its first rows show. The control waits for the end.
Expected: the rest goes to `autogen`, as a write's lines do, or the statement fails. `week` is gone, and can be brought back.
Got: the statement succeeds, and has made a new `plant/week`, which keeps rows for ever and is not the default. The undrop gets 409.
Cause: crates/server/src/routes/legacy.rs:154. The default is resolved once, and each batch is written as if the client had named that policy.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from cluster import up, wait_for
from finding import CONTROL, conclude
from rig import User, need

ROWS, BATCH = 300_000, 50_000

with up("--nodes", "1", "--store-nodes", "1", "--store-latency", "200,5", "--", "--threads", "2") as cluster, ThreadPoolExecutor(1) as pool:
    operator, now = User(cluster), time.time_ns()
    operator.must("CREATE DATABASE plant WITH DURATION 7d NAME week")
    for first in range(0, ROWS, BATCH):
        need(operator.write("source", "\n".join(f"m v=1i {now - it}" for it in range(first, first + BATCH))) == 204, "a write")
    copy = pool.submit(operator.call, "POST", "/query", db="source", q="SELECT * INTO plant..m FROM m")
    count = lambda: cluster.query("plant/week", "SELECT count(*) AS n FROM m")  # noqa: E731
    wait_for("the first rows", lambda: (it := count())[0] == 200 and it[1][0]["n"] > 0)
    if CONTROL:
        copy.result()
    operator.must("DROP RETENTION POLICY week ON plant")
    need(CONTROL or not copy.done(), "the statement outlasts the drop")
    copy.result()
    left, undrop = count(), operator.call("POST", "/api/v3/configure/undrop", {"db": "plant/week"})[0]

conclude(left[0] == 200 or undrop != 200, f"a count of the dropped policy gave {left}, and its undrop {undrop}")
