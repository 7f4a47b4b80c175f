"""A query that names no policy fails with "database not found" if the default policy is dropped while it begins.

Kind: wrong
Promise: P7, docs/reference/influxql.md ("When the default policy is dropped alone, `autogen` is the default until that is undone")
Takes: plain use
Shows: always, in 0.6.0 too. Release 0.5.0 holds
Trigger: clients send InfluxQL that names no policy, while the default policy is dropped and brought back 15 times. The control drops another policy.
Expected: an answer from `week` or from `autogen`, since the query succeeds both before and after the drop.
Got: "database not found: plant/week", for a policy that the client never named.
Cause: crates/influxql/src/read/databases.rs:84. The name is resolved again after a refusal of rights, but not after its policy has gone.
"""

import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from cluster import up
from finding import CONTROL, conclude
from rig import User, need

POLICY, done = "other" if CONTROL else "week", threading.Event()


def read(user: User) -> Counter[str | None]:
    errors: Counter[str | None] = Counter()
    deadline = time.monotonic() + 60
    while not done.is_set() and time.monotonic() < deadline:
        errors[user.influxql("SELECT count(v) FROM m", "GET", db="plant")[0]] += 1
    return errors


with up("--nodes", "2", "--store-nodes", "1", "--store-latency", "20,15", "--", "--threads", "2") as cluster, ThreadPoolExecutor(4) as pool:
    operator = User(cluster)
    operator.must("CREATE DATABASE plant WITH NAME week")
    operator.must("CREATE RETENTION POLICY other ON plant DURATION INF REPLICATION 1")
    need(all(operator.write(db, "m v=1i 1") == 204 for db in ("plant", "plant/week", "plant/other")), "the writes")
    readers = [pool.submit(read, operator.at(number % 2)) for number in range(4)]
    for _ in range(15):
        time.sleep(0.1)
        operator.must(f"DROP RETENTION POLICY {POLICY} ON plant")
        need(operator.call("POST", "/api/v3/configure/undrop", {"db": f"plant/{POLICY}"})[0] == 200, "the undrop")
    done.set()
    errors = sum((it.result() for it in readers), Counter())

need(errors.pop(None, 0), "some queries are answered")
conclude(bool(errors), f"the queries that failed: {dict(errors)}")
