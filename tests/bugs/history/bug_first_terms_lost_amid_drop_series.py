"""While a node of an earlier release coordinates, a table's first retention is lost if it is set in the middle of `DROP SERIES`.

Kind: loss
Promise: E1, E6, docs/reference/influxql.md (after `DROP SERIES` "the table keeps its own retention and its place in rollups")
Takes: two requests at once, while releases are mixed
Shows: always, within a few rounds
Trigger: a node of 0.6.0 coordinates. In a database of 9 days, a new node is sent `DROP SERIES` and a period of 90 days for the same table at once.
    The table is then written again. In the control both nodes are new.
Expected: the table has the period, or that was refused.
Got: both succeed, and the table keeps rows for 9 days.
Cause: crates/catalog/src/hint.rs, `guard_of_terms`, goes by the catalog of the statement's lookup, in which the table has no terms.
Siblings: bug_drop_series_under_old_coordinator_loses_terms.py, where it has them before. A first place in a rollup is guarded in the same way.
"""

import os
import random
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any
from urllib.parse import urlencode

from finding import CONTROL, conclude
from rig import Rig

CONFIGURE, ROUNDS = "/api/v3/configure/", 200

rig = Rig(2, "--grace", "0s", stores=1)
first, new = rig.nodes
if not CONTROL:
    first.argv[0] = os.environ["WINDLASS_PREVIOUS_BINARY"]


def send(method: str, path: str, body: Any = None) -> int:
    time.sleep(random.uniform(0, 0.005))
    return new.call(method, path, body)[0]


with rig, ThreadPoolExecutor(2) as pool:
    assert new.call("POST", CONFIGURE + "database", {"db": "plant", "retention_period": "9d"})[0] == 200
    for turn in range(1, ROUNDS + 1):
        table = {"db": "plant", "table": f"t{turn}"}
        new.save("plant", f"t{turn} v=1i")
        emptied = pool.submit(send, "POST", "/query?" + urlencode({"db": "plant", "q": f"DROP SERIES FROM t{turn}"}))
        period = pool.submit(send, "PUT", CONFIGURE + "table", table | {"retention_period": "90d"})
        statuses = emptied.result(), period.result()
        new.save("plant", f"t{turn} v=2i")
        status, terms = new.call("GET", f"{CONFIGURE}table?{urlencode(table)}")
        assert status == 200, terms
        if is_lost := statuses[1] == 200 and '"90d"' not in terms:
            break
conclude(is_lost, f"in round {turn}, DROP SERIES and the period got {statuses}, and the table has {terms}")
