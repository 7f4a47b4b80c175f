"""Writes get 503 after 4 s when their home freezes, though another node has taken over within a second. 0.9.0 saves them.

Kind: outage
Promise: W45 ("A node tries for 4 s, which covers another's failure"), W7, and W26 ("When a writer freezes, a healthy node's write ... is sent again")
Takes: one fault, in a cluster of more than 8 nodes
Shows: always
Trigger: A database's home is paused. Another node is sent 600 small queries, which it refers there, and then some writes. The control
    sends no queries. After a stall of the store for a second, which narrows the credit, 30 queries are enough.
Expected: 204 once the stream has a new writer, as later writes get at once.
Got: 503 "a shard's owner or its stream's writer is overloaded", after 4 s.
Cause: A referred query keeps its credit until the home answers or the link ends (`Turn::carry` in crates/door/src/referral.rs), and a frozen
    process does neither. `send` (crates/ingest/src/deliver.rs) looks for a new generation only once it has its turn, and nothing ends that wait.
Siblings: With 150 members the first credit is that of 55 queries. A line for credit is not emptied when its home departs either.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from finding import CONTROL, conclude
from history.rig import Rig, query_path, wait_for

QUERY = query_path("plant", "SELECT v FROM t WHERE id = 'a' ORDER BY time DESC LIMIT 1")


def timed_write(number: int) -> tuple[int, float]:
    began = time.monotonic()
    return receiver.write("plant", f"t,id=a v=1 {100 + number}"), round(time.monotonic() - began, 1)


with Rig(9, "--memory", "512MiB", stores=1) as rig, ThreadPoolExecutor(16) as pool:
    rig.nodes[0].save("plant", "t,id=a v=1 1")
    wait_for("one node to write and own", lambda: rig.writers() == rig.owners("plant"))
    home = rig.writers()[0]
    receiver = next(node for node in reversed(rig.nodes) if node is not home)
    receiver.save("plant", "t,id=a v=1 2")
    home.send(signal.SIGSTOP)
    queries = [receiver.begin("GET", QUERY) for _ in range(0 if CONTROL else 600)]
    writes = []
    for number in range(12):
        time.sleep(0.05 if number < 4 else 0.2)
        writes.append(pool.submit(timed_write, number))
    answers = [write.result() for write in writes]
    assert answers[-1][0] == 204, f"nobody took over: {answers}"
conclude(any(status != 204 for status, _ in answers), f"statuses and seconds of the writes: {answers}")
