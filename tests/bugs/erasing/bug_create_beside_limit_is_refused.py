"""Creating a table gets 503 while its database's limit of tables is being changed.

Kind: outage
Promise: docs/use/managing-data.md (what would go past a limit gets a 400 that names it)
Takes: plain use, two clients at once
Shows: always, for some of the requests. It came with the fix that announces limits
Trigger: tables are created while the limit is set to 1 and lifted, again and again. In the control it is set to a million.
Expected: each gets 200 or 400.
Got: some get 503, "room under the limit that is just being set does not exist".
Cause: crates/server/src/routes/order.rs, `give`. A write asks again after that refusal, and an order does not.
"""

import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from finding import CONTROL, conclude
from rig import need, rig

CONFIGURE, ROUNDS, done = "/api/v3/configure/", 100, threading.Event()

with rig() as it, ThreadPoolExecutor(4) as pool:
    it.write("plant", ["t v=1i"])

    def create(client: int) -> Counter[int]:
        statuses: Counter[int] = Counter()
        while not done.is_set():
            statuses[it.call("POST", CONFIGURE + "table", body={"db": "plant", "table": f"t{client}_{statuses[200]}"})[0]] += 1
        return statuses

    clients = [pool.submit(create, client) for client in range(4)]
    try:
        for limit in [1_000_000 if CONTROL else 1, "none"] * ROUNDS:
            answer = it.call("PUT", CONFIGURE + "database/limits", body={"db": "plant", "tables": limit})
            need(answer[0] == 200, answer)
    finally:
        done.set()
    seen = sum((client.result() for client in clients), Counter())

conclude(not set(seen) <= {200, 400}, f"the requests got {dict(seen)}")
