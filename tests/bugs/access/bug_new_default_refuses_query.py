"""A token's query that names no policy gets 403 if the database's default policy changes while it runs.

Kind: wrong
Promise: T2 (docs/reference/influxql.md: a grant on `db` covers the default policy)
Takes: plain use
Shows: always
Trigger: a token for `farm` sends InfluxQL that names no policy, while the default changes 60 times between two policies. The control sets the same
    default each time.
Expected: an answer from one policy or the other, since the token may send this query both before and after the change. Release 0.5.0 gives that.
Got: 403, "the token reader may not read the database farm/a", which a client does not retry. A download that has begun breaks off.
Cause: InfluxQL resolves the name once, and crates/server/src/reading.rs:67 and revocation.rs:49 check that policy's name in later catalogs, where it
    is no longer the default. Nothing resolves the name again, as a write does.
Siblings: none seen. Writes get no such refusal.
"""

import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from cluster import up
from finding import CONTROL, conclude
from rig import User, need, token

done = threading.Event()


def read(user: User) -> Counter[int]:
    statuses: Counter[int] = Counter()
    deadline = time.monotonic() + 120
    while not done.is_set() and time.monotonic() < deadline:
        statuses[user.call("GET", "/query", db="farm", q="SELECT count(v) FROM m")[0]] += 1
    return statuses


with up("--nodes", "2", "--store-nodes", "1", "--store-latency", "20,15", "--", "--threads", "2") as cluster, ThreadPoolExecutor(4) as pool:
    operator = User(cluster)
    operator.must("CREATE DATABASE farm WITH NAME a")
    operator.must("CREATE RETENTION POLICY b ON farm DURATION INF REPLICATION 1")
    need(operator.write("farm/a", "m v=1i 1") == operator.write("farm/b", "m v=1i 1") == 204, "the writes")
    reader = token(cluster, "reader", "--read", "farm")
    readers = [pool.submit(read, reader.at(number % 2)) for number in range(4)]
    for policy in ("aa" if CONTROL else "ba") * 30:
        operator.must(f"ALTER RETENTION POLICY {policy} ON farm DEFAULT")
        time.sleep(0.1)
    done.set()
    statuses = sum((it.result() for it in readers), Counter())

need(statuses[200], "some queries are answered")
conclude(statuses[403] > 0, f"the token's queries got {dict(statuses)}")
