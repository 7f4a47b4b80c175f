"""A table that is dropped while all clocks are a year behind is destroyed within seconds, and so are the rows of a shorter retention.

Kind: loss
Promise: "For 24 hours, a drop or a shorter retention can be undone" (docs/use/managing-data.md), and "A jump of the clocks ends no window until it is
    confirmed" (docs/use/past.md)
Takes: a clock that is set back by more than the undo window, on a machine that has both the nodes and the store
Shows: always, also in 0.8.0
Trigger: All processes restart 400 days behind. One table is dropped and another gets a day, both without `--now`. They restart with the right time, and
    both are undone. The control leaves the clock right.
Cause: The `until` of a drop or a shortening comes from the clocks that are in doubt (crates/server/src/routes/configure/undo.rs).
    `Catalog::overdue` later compares it with the right time.
Siblings: admitted/bug_clocks_behind_for_a_moment_end_the_past.py, whose mending covers only deletes.
"""

import time

from finding import CONTROL, conclude
from rig import DAY, count, need, site
from rigs import rig_of

restart_with_clocks_ahead = rig_of("admitted").restart_with_clocks_ahead

with site("--grace", "0s", "--flush-interval", "2s") as plant:
    plant.save("plant", f"meter kwh=1\nalarms code=1 {time.time_ns() - 10 * DAY}")
    time.sleep(2)
    restart_with_clocks_ahead(plant, 0 if CONTROL else -400 * 86_400)
    need("until" in plant.must("table", "drop", "--db", "plant", "meter"), "a drop that can be undone")
    need("until" in plant.must("table", "retain", "--db", "plant", "alarms", "1d"), "a period that can be undone")
    restart_with_clocks_ahead(plant, 0)
    time.sleep(10)
    undrop = plant.command("table", "undrop", "--db", "plant", "meter")
    plant.must("table", "retain", "--db", "plant", "alarms", "forever")
    alarms = count(plant, "plant", "alarms")
    conclude(undrop.returncode != 0 or alarms != 1, f"{alarms} of 1 alarms are back, and the undrop says: {(undrop.stdout + undrop.stderr).strip()}")
