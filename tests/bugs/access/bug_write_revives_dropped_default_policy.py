"""Dropping the default policy while agents write brings it back without its retention, with points that no dashboard shows, and its undrop gets 409.

Kind: loss
Promise: B1, E2, E4, docs/reference/influxql.md ("a request that names no policy means the default one"; "When the default policy is dropped alone, `autogen` is
    the default until that is undone")
Takes: plain use
Shows: always (4 of 5 drops). Release 0.5.0, which changed the default one commit earlier, held in 25 of 25
Trigger: agents send to `/write?db=plant` and name no policy. The default policy `week` is dropped. In the control they pause for the drop.
Expected: each write is saved in `week` before the drop, or in `autogen` after it. `week` is gone, and can be brought back.
Got: the writes that were under way make a new `plant/week`, which keeps rows for ever and is not the default. The undrop gets 409.
Cause: crates/server/src/routes/write.rs:72 and crates/ingest/src/receiver.rs:245. The default is resolved once, to a name. When the batch is refused for
    the drop, its lines are resolved again as if the client had named that policy, and create it anew.
Siblings: `DROP DATABASE plant` leaves a `plant/week` behind in the same way.
"""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import up
from finding import CONTROL, conclude
from rig import User, need

ROUNDS, AGENTS = 5, 8


def send(db: str, stop: threading.Event) -> None:
    while not stop.is_set():
        operator.write_v1(db, "m v=1i")


with up("--nodes", "1", "--store-nodes", "1", "--", "--threads", "2") as cluster, ThreadPoolExecutor(AGENTS) as pool:
    operator, undrops = User(cluster), []
    for db in (f"plant{it}" for it in range(ROUNDS)):
        operator.must(f"CREATE DATABASE {db} WITH DURATION 7d NAME week")
        need(operator.write_v1(db, "m v=1i") == 204, "a write")
        stop = threading.Event()
        agents = [pool.submit(send, db, stop) for _ in range(0 if CONTROL else AGENTS)]
        time.sleep(0.2)
        operator.must(f"DROP RETENTION POLICY week ON {db}")
        stop.set()
        for agent in agents:
            agent.result()
        undrops.append((len(operator.values(f"{db}/week")), operator.call("POST", "/api/v3/configure/undrop", {"db": f"{db}/week"})[0]))

conclude(any(it != (0, 200) for it in undrops), f"after each drop, the rows in the dropped policy and the status of its undrop were {undrops}")
