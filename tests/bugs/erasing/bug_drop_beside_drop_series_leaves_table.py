"""A table's drop gets 200 and leaves the table with its own retention, if `DROP SERIES` empties it at the same moment.

Kind: wrong
Promise: docs/use/managing-data.md (a drop "takes effect at once for every query and write, and the name is free again")
Takes: plain use, two requests at once
Shows: always, within a few rounds. Release 0.5.0 keeps no emptied table
Trigger: in a database that keeps rows for ever, a table with 9 days gets `DROP MEASUREMENT` and `DROP SERIES` at once. Both succeed. In the control
    they are sent in turn, in either order.
Expected: the table is gone, as it is in either order, and the next one of its name keeps its rows for ever.
Got: it is still listed with 9 days, so its next rows are destroyed at that age.
Cause: crates/catalog/src/draft/undo.rs, `hide`. The drop names the ID that the table had at its lookup. That table is hidden by then, so the drop is
    granted and does nothing, while the successor has the name.
Siblings: `windlass table drop`.
"""

import random
import time
from concurrent.futures import ThreadPoolExecutor

from finding import CONTROL, conclude
from rig import need, rig

TABLE, ROUNDS = "/api/v3/configure/table", 200

with rig() as it, ThreadPoolExecutor(1 if CONTROL else 2) as pool:

    def send(statement: str) -> bool:
        time.sleep(random.uniform(0, 0.003))
        return not it.influxql("plant", statement)

    for turn in range(1, ROUNDS + 1):
        named = {"db": "plant", "table": f"t{turn}"}
        it.write("plant", [f"t{turn} v=1i"])
        need(it.call("PUT", TABLE, body=named | {"retention_period": "9d", "now": True})[0] == 200, "the period")
        statements = random.sample([f"DROP MEASUREMENT t{turn}", f"DROP SERIES FROM t{turn}"], 2)
        succeeded = all(list(pool.map(send, statements)))
        status, left = it.call("GET", TABLE, named)
        if is_left := succeeded and status == 200:
            break

conclude(is_left, f"in round {turn}, asking for the dropped table gave {left}")
