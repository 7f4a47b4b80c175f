"""While a node of an earlier release coordinates, a policy that is created beside `DROP DATABASE` outlives its database.

Kind: wrong
Promise: docs/reference/influxql.md (a database is dropped "with every `db/…`, in one commit")
Takes: two requests at once, while releases are mixed
Shows: always, within a few rounds
Trigger: a node of 0.6.0 coordinates. A new node is sent `CREATE RETENTION POLICY` and `DROP DATABASE` at once. In the control both nodes are new.
Expected: no policy is left, as in either order.
Got: the policy is there, empty, and the next database of that name has it.
Cause: crates/influxql/src/manage.rs, `apply`, and crates/catalog/src/family.rs, `drop_family`. Such a coordinator passes over `Hint::ResolvedAt`, and drops
    only the policies that the asked node has listed.
"""

import os
import random
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlencode

from finding import CONTROL, conclude
from rig import Rig

ROUNDS = 100

rig = Rig(2, "--grace", "0s", stores=1)
first, new = rig.nodes
if not CONTROL:
    first.argv[0] = os.environ["WINDLASS_PREVIOUS_BINARY"]


def send(statement: str) -> tuple[int, str]:
    time.sleep(random.uniform(0, 0.005))
    return new.call("POST", "/query?" + urlencode({"q": statement}))


with rig, ThreadPoolExecutor(2) as pool:
    for turn in range(1, ROUNDS + 1):
        new.save(name := f"plant{turn}", "t v=1i")
        _, dropped = pool.map(send, [f"CREATE RETENTION POLICY week ON {name} DURATION 7d REPLICATION 1", f"DROP DATABASE {name}"])
        assert dropped[0] == 200 and "error" not in dropped[1], dropped
        if is_left := f'"{name}/week"' in new.call("GET", "/api/v3/configure/database?format=json")[1]:
            break
conclude(is_left, f"in round {turn}, the policy {'is' if is_left else 'is not'} left")
