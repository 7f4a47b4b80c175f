"""Beside a coordinator of this release, a node of 0.8.0 offers a day's undo for deletes throughout a lowering, whose end makes them final.

Kind: loss
Promise: E19, and "Deletes are final meanwhile, and say so" (docs/going-back.md)
Takes: a rare combination, with no fault
Shows: always. A cluster that runs only 0.8.0 makes that offer just in the lowering's first second or two
Trigger: This release coordinates. Five seconds into a lowering that began without `--forget-past`, a node of 0.8.0 takes a delete. The lowering ends, the
    level is raised again, and the delete is taken back. In the control both nodes run this release.
Cause: Release 0.8.0 offers an undo whenever there is a horizon. This coordinator keeps the horizon until the lowering's end, whatever the others run
    (`must_clear`, crates/shard/src/past/janitor.rs), and then gives it up in spite of that offer.
Siblings: bug_restore_into_lowering_lacks_rows_of_older_writer.py has the same cause. bug_lowering_takes_back_undo_that_delete_has_just_offered.py.
"""

import os
import time

from finding import CONTROL, conclude
from rig import NEW, START, Site, need, site, within

with site("--flush-interval", "10m", nodes=2) as plant:
    cluster = plant.cluster
    other = Site(cluster)
    plant.node = cluster.view()["coordinator"]
    other.node = next(it for it in cluster.names if it != plant.node)
    cluster.restart(other.node, NEW if CONTROL else os.environ["WINDLASS_0_8_BINARY"])
    plant.save("plant", f"meter,id=a kwh=1 {START}")
    with plant.slow_export():
        plant.must("POST", "/api/upgrade/lower?to=0.7.0")
        time.sleep(5)
        until = other.must("POST", "/api/v3/delete", {"db": "plant", "table": "meter", "tags": {"id": "a"}})["undo_until"]
        need(cluster.view()["coordinator"] == plant.node, "the coordinator has changed")
    # A lowering that waits for the offer keeps it too.
    has_ended = within(30, lambda: not plant.lowering())
    plant.must("POST", "/api/upgrade/finalize" if has_ended else "/api/upgrade/abandon")
    answer = plant.call("POST", "/api/v3/undelete", {"db": "plant", "table": "meter"})
    conclude(bool(until) and not plant.rows("plant", "SELECT * FROM meter"), f"the delete was offered until {until}, and its undelete got {answer}")
