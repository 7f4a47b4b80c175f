"""A table's longer retention gets 200 and is lost, if `DROP SERIES` empties that table at the same moment.

Kind: loss
Promise: E1, E6, docs/reference/influxql.md (after `DROP SERIES` "the table keeps its own retention and its place in rollups")
Takes: plain use, two requests at once
Shows: always, in about a tenth of the rounds
Trigger: a table with 9 days is given 90 days while `DROP SERIES` is sent for it. Both succeed. In the control they are sent in turn, in either order.
Expected: the table has 90 days, as it does in either order.
Got: it has 9 days, so its next rows are destroyed at that age.
Cause: crates/server/src/routes/configure/retention.rs, `set`. The order names the ID that the table had at its lookup. That table has been hidden by
    the time it is judged, which is no reason to refuse it, and the successor has taken the former period.
Siblings: likely a rollup that names the table, and a description. Beside the undrop of an emptied table, such an order fails although the name is in
    use throughout.
"""

import random
import time
from concurrent.futures import ThreadPoolExecutor

from finding import CONTROL, conclude
from rig import need, rig

CONFIGURE, ROUNDS = "/api/v3/configure/", 200

lost = 0
with rig() as it, ThreadPoolExecutor(1 if CONTROL else 2) as pool:

    def retain(table: str, period: str = "90d") -> bool:
        return it.call("PUT", CONFIGURE + "table", body={"db": "plant", "table": table, "retention_period": period, "now": True})[0] == 200

    def empty(table: str) -> bool:
        return not it.influxql("plant", f"DROP SERIES FROM {table}")

    def send(request, table: str) -> bool:
        time.sleep(random.uniform(0, 0.003))
        return request(table)

    for table in (f"t{at}" for at in range(ROUNDS)):
        it.write("plant", [f"{table} v=1i"])
        need(retain(table, "9d"), "the first period")
        if all(list(pool.map(send, random.sample([retain, empty], 2), [table] * 2))):
            lost += it.call("GET", CONFIGURE + "table", {"db": "plant", "table": table})[1][0].get("retention_period") != "90d"

conclude(lost > 0, f"in {lost} of {ROUNDS} rounds, both requests succeeded and the table kept its former period")
