"""A delete just after a lowering was abandoned in its last step answers that it can be undone for a day, but `undelete` refuses and the rows are lost.

Kind: loss
Promise: E19, and "a delete's `undo_until` binds every node" (docs/past.md)
Takes: a rare combination
Shows: always. Release 0.8.0 has it too
Trigger: A lowering is abandoned once it has deleted the past. A restored database makes that step last a second longer. A row is deleted at once. The
    control waits three seconds before the delete.
Cause: The first cut after the abandonment sets a horizon, so deletes are offered their undo. The janitor looks up to a second later, finds neither of its
    marks, and moves the horizon past the delete (`begin`, crates/shard/src/past/janitor/begin.rs). `offer_undo` does not call `begin`.
Siblings: bug_delete_after_migration_cannot_be_undone_as_offered.py. By reading, a raise has the same gap for as long as the store holds up those marks.
"""

import time

from finding import CONTROL, conclude
from rig import START, need, rfc3339, site
from rigs import rig_of

with site() as plant:
    entry = plant.cluster.entries[plant.node]
    url, name = (entry["argv"][entry["argv"].index(flag) + 1] for flag in ("--store", "--store-bucket"))
    bucket = rig_of("backup").Bucket(url.split(",")[0], entry["env"]["WINDLASS_STORE_ACCESS_KEY"], entry["env"]["WINDLASS_STORE_SECRET_KEY"], name)
    plant.save("plant", f"meter,id=a kwh=1 {START}")
    time.sleep(2)
    plant.must("POST", "/api/v3/restore", {"db": "plant", "at": rfc3339(time.time()), "as": "copy"})
    plant.must("POST", "/api/upgrade/lower?to=0.7.0")
    deadline = time.monotonic() + 40
    while bucket.keys("past/catalog/"):
        need(time.monotonic() < deadline, "the past was not deleted")
        time.sleep(0.01)
    # By then the janitor has ended its pass, and dozes.
    time.sleep(0.35)
    plant.must("POST", "/api/upgrade/abandon")
    time.sleep(3 if CONTROL else 0.1)
    until = plant.must("POST", "/api/v3/delete", {"db": "plant", "table": "meter", "tags": {"id": "a"}})["undo_until"]
    time.sleep(3)
    answer = plant.call("POST", "/api/v3/undelete", {"db": "plant", "table": "meter"})
    conclude(bool(until) and not plant.rows("plant", "SELECT * FROM meter"), f"the delete was offered until {until}, and its undelete got {answer}")
