"""One node with a shorter `--undo-window` destroys the past while it coordinates, so a delete cannot be undone for as long as its answer said.

Kind: loss
Promise: E19 and PA8, "The answer has `undo_until`" (docs/use/past.md); W11, no promise depends on a tuning flag. No page says that all nodes need one window
Takes: an ordinary fault or slip: one node lacks the others' setting
Shows: always
Trigger: Two nodes have a day and 2 s, which stand for a week and the default. The first takes a delete and a drop, and offers a day for both. It is then
    restarted as planned, and the second coordinates. In the control both have a day.
Cause: A drop's deadline is in the catalog, but a delete's is only in its answer (crates/server/src/routes/configure/rows.rs). The janitor moves the horizon
    by the setting of whichever node coordinates (crates/shard/src/past/janitor.rs, `window`). Nothing compares the nodes' settings, or warns.
Siblings: an undelete or a restore that is sent to such a node is refused by its own window (crates/shard/src/past/restore.rs, `earliest`).
"""

import time

from cluster import wait_for
from finding import CONTROL, conclude
from rig import count, need, order, quiet_moment, site

with site("--grace", "0s", "--flush-interval", "2s", nodes=2) as plant:
    sound, odd = plant.nodes
    odd.entry["argv"] += [] if CONTROL else ["--undo-window", "2s"]
    odd.restart()
    need(plant.status()["coordinator"] == sound.entry["name"], "the first node to coordinate")
    plant.save("plant", "turbine,id=a kw=1 1\nturbine,id=b kw=1 1\nmeter kwh=1 1")
    quiet_moment()
    until = order(plant, "POST", "delete", {"db": "plant", "table": "turbine", "tags": {"id": "a"}})["undo_until"]
    need(until and order(plant, "DELETE", "configure/table", db="plant", table="meter")["undo_until"], "a delete and a drop that can be undone")
    sound.restart()
    wait_for("the second node to coordinate", lambda: plant.status()["coordinator"] == odd.entry["name"])
    time.sleep(10)
    order(plant, "POST", "configure/undrop", {"db": "plant", "table": "meter"})
    status, text, _ = plant.ask("POST", "/api/v3/undelete", {"db": "plant", "table": "turbine"})
    conclude(count(plant, "plant", "turbine") != 2, f"the drop was undone; the delete was offered until {until}, and its undelete got {status} {text}")
