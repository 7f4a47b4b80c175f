"""Of two undeletes that are sent at once, one gets 503. Sent again as that asks, it takes back the delete before, which was meant.

Kind: wrong
Promise: "An undelete that is sent again meanwhile only waits for that" (docs/use/past.md)
Takes: plain use, with a client or a proxy that sends a slow request again
Shows: always
Trigger: Two rows are deleted one by one, and two undeletes are sent at the same moment. The control sends one.
Cause: `undelete` (crates/server/src/routes/configure/past.rs) joined only one that had begun before it read the past. The catalog refused the other.
"""

from concurrent.futures import ThreadPoolExecutor

from finding import CONTROL, conclude
from rig import count, order, site

TABLE = {"db": "plant", "table": "meter"}

with site(latency="50,15") as plant, ThreadPoolExecutor() as pool:
    plant.save("plant", "meter,id=meant kwh=1 1\nmeter,id=mistake kwh=1 1")
    for name in ("meant", "mistake"):
        order(plant, "POST", "delete", TABLE | {"tags": {"id": name}})
    statuses = list(pool.map(lambda _: plant.ask("POST", "/api/v3/undelete", TABLE)[0], range(2 - CONTROL)))
    if 503 in statuses:
        order(plant, "POST", "undelete", TABLE)
    back = count(plant, "plant", "meter")
    conclude(back != 1, f"the undeletes got {statuses}, and {back} rows are back")
