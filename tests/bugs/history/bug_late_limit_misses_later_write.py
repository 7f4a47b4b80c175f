"""A limit whose client has left is set after a write that was sent later, and that write has gone past it.

Kind: wrong
Promise: E14, docs/use/managing-data.md (a change whose client left "comes before every write and change that is sent afterwards")
Takes: ordinary fault
Shows: mostly; the order is called off if its message is late by over 1.5 s
Trigger: a node's messages to the coordinator are dropped for a moment, once its order for a limit has been announced. The client leaves. A line with a
    new column, or a new table, is sent to the coordinator, and the link heals. The control drops nothing.
Expected: if the limit is set, the line gets 400.
Got: 204, and then the limit is set.
Cause: crates/catalog/src/announcement.rs, `reach_of`. The order is announced, but with no reach.
Siblings: bug_late_terms_refuse_later_lines.py, for a higher limit.
"""

import json
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from finding import CONTROL, conclude
from rig import Rig, wait_for

DATABASE, seen = "/api/v3/configure/database", []

with Rig(3, stores=1) as rig, ThreadPoolExecutor(1) as pool:
    rig.nodes[0].save("first", "t v=1i")
    healthy = rig.coordinator()
    slow = rig.besides(healthy, *rig.writers())
    for db, key, line in ("columns", "column_limit", "t w=1i"), ("tables", "table_limit", "u v=1i"):
        slow.save(db, "t v=1i")
        # The announcement reaches the paused coordinator, and only the order's own message is dropped.
        healthy.send(signal.SIGSTOP)
        with slow.begin("PUT", DATABASE + "/limits", {"db": db, db: 1}) as client:
            time.sleep(0.2)
            rule = f"add rule ip rig in ct mark {slow.group} tcp dport {healthy.peer_port} tcp flags & psh == psh drop"
            if not CONTROL:
                subprocess.run(["nft", rule], check=True)
            healthy.send(signal.SIGCONT)
            time.sleep(0.2)
            if CONTROL:
                client.recv(1)
        written = pool.submit(healthy.write, db, line)
        time.sleep(0.2)
        rig.heal()
        status = written.result()
        # A later order comes after the outcome of the first.
        wait_for("the order's outcome", lambda: healthy.call("PUT", DATABASE + "/limits", {"db": "first", "tables": 9})[0] == 200)
        listed = next(row for row in json.loads(healthy.call("GET", DATABASE)[1]) if row["iox::database"] == db)
        seen.append((db, status, listed.get(key) == 1))
conclude(any(status == 204 and is_set for _, status, is_set in seen), f"the limit, the line's status, and whether the limit was set: {seen}")
