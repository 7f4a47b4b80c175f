"""A drop and a rename of one field both succeed, and the field is gone under its new name, which nobody dropped.

Kind: loss
Promise: E2, docs/use/managing-data.md ("A rename keeps the values")
Takes: plain use
Shows: mostly within a few rounds, in 0.6.0 too
Trigger: a final drop of the field `old` and its rename to `new` are sent to two nodes at about the same time, up to 40 times. The control sends them in turn.
Expected: one of the two gets 404.
Got: both get 200, and the values of `new` are destroyed.
Cause: crates/server/src/routes/configure/columns.rs. The asked node looks the name up, and the coordinator goes by the ID, whatever its name is by then.
Siblings: two renames of one field, and a drop by pattern.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from cluster import up
from finding import CONTROL, conclude
from rig import User, until

ROUNDS, FIELD = 40, "/api/v3/configure/field"

with up("--nodes", "2", "--store-nodes", "1", "--", "--grace", "0s", "--threads", "2") as cluster, ThreadPoolExecutor(1) as pool:
    one, other = User(cluster), User(cluster, node=1)
    for number in range(ROUNDS):
        named = {"db": "plant", "table": f"t{number}", "field": "old"}
        until("a write to be saved", lambda: one.write("plant", f"t{number} old=1i,kept=1i 1") == 204)
        rename = pool.submit(one.call, "PUT", FIELD, named | {"new_name": "new"})
        if CONTROL:
            rename.result()
        time.sleep(number % 5 / 2000)
        statuses = other.call("DELETE", FIELD, now="true", **named)[0], rename.result()[0]
        if statuses == (200, 200):
            break

conclude(statuses == (200, 200), f"in round {number + 1}, the drop and the rename got {statuses}")
