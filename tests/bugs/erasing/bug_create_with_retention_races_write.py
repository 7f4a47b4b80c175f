"""`table create --retention` and `database create --retention` destroy, with no undo, older rows that a loader had saved a moment before.

Kind: loss
Promise: B1, E4, E6
Takes: plain use
Shows: always (about 30 of 40 races)
Trigger: A line of 40 days ago is sent to one node just as another creates its table, or its database, with a period of 30 days. In the control the
    write has ended first.
Expected: One order or the other: 204 and then 409 for the creation, or 200 and then 400 for the line. At the least a period that can be undone.
Got: Both succeed, the row is in no answer, and `forever` does not bring it back: in 32 of 40 tables and 36 of 40 databases.
Cause: crates/server/src/routes/configure/tables.rs:132 and databases.rs:75. The check that the name is free is not part of the commit, which only
    ensures that the thing exists. retention.rs:121 then sets the period as final in a second commit, by name, on whatever has that name by then.
Siblings: An undrop between the check and the second commit loses all its older rows so, and two creations at once both get 200, by the code.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from finding import CONTROL, conclude
from rigs import rig_of

erasing = rig_of("erasing")
OLD = (int(time.time()) - 40 * 86400) * erasing.SECOND
ROUNDS = 40

with erasing.rig(nodes=2) as rig, ThreadPoolExecutor(1) as pool:
    loader = erasing.Rig(rig.cluster)
    loader.node = 1
    rig.write("plant", ["other v=1 1"])
    lost = {"table": 0, "database": 0}
    for kind, number in ((kind, number) for kind in lost for number in range(ROUNDS)):
        db, table = ("plant", f"t{number}") if kind == "table" else (f"d{number}", "t")
        order = {"db": db, "retention_period": "30d"} | ({"table": table, "tags": [], "fields": []} if kind == "table" else {})
        writing = pool.submit(loader.try_write, db, [f"{table} v=1 {OLD}"])
        writing.result() if CONTROL else time.sleep(number % 4 / 2000)
        created, written = rig.call("POST", f"/api/v3/configure/{kind}", body=order)[0], writing.result()[0]
        erasing.need(created in (200, 201, 409) and written in (204, 400), (created, written))
        if written == 204 and not rig.count(db, table):
            # If the period can be undone, the row is only hidden.
            rig.call(
                "PUT", f"/api/v3/configure/{kind}", body={name: order[name] for name in ("db", "table") if name in order} | {"retention_period": "forever"}
            )
            lost[kind] += not rig.count(db, table)

conclude(any(lost.values()), f"of {ROUNDS} races each, the acknowledged row was gone for good in {lost}")
