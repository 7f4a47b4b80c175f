"""Under a rollup, rows that have expired for good come back by an undelete, if they had been deleted when their table got a longer period.

Kind: leak
Promise: "Once a period is final, lengthening it does not bring back what has expired" (docs/use/managing-data.md), and E2, an expired row stays gone
Takes: plain use
Shows: always. Release 0.8.0 has it too
Trigger: A table is younger than its database's rollup. Its only old row is deleted, and then expires by the database's period. The table gets a longer
    period of its own, and the delete is taken back. The control has no rollup.
Cause: `closing_before` (crates/server/src/routes/configure/retention.rs) closes the expired time only if a scan finds rows there, and a scan sees none
    that are deleted. The table is then taken for a new one that may take its history, and under a rollup it heeds no expiry.
Siblings: bug_final_retention_spares_deleted_rows_under_rollup.py.
"""

import time

from finding import CONTROL, conclude
from rig import DAY, SECOND, count, order, site

with site() as plant:
    order(plant, "POST", "configure/database", {"db": "plant", "retention_period": "30d"})
    if not CONTROL:
        order(plant, "POST", "configure/rollup", {"db": "plant", "name": "two", "every": "2s"})
    now = time.time_ns()
    plant.save("plant", f"meter,id=old kwh=1 {now - 30 * DAY + 5 * SECOND}\nmeter,id=new kwh=2 {now}")
    order(plant, "POST", "delete", {"db": "plant", "table": "meter", "tags": {"id": "old"}})
    time.sleep(10)
    plant.must("table", "retain", "--db", "plant", "meter", "90d")
    order(plant, "POST", "undelete", {"db": "plant", "table": "meter"})
    back = count(plant, "plant", "meter", "id = 'old'")
    conclude(back > 0, f"{back} rows are back that had expired before the period was lengthened")
