"""An undelete succeeds and leaves a rollup's bucket wrong for good, if its rows were loaded after an earlier `retain --now` that never touched them.

Kind: loss
Promise: "A rollup's buckets whose raw rows have expired since are computed anew, unless a final retention has erased those rows" (docs/use/past.md)
Takes: plain use
Shows: always. Release 0.8.0 has it too, since it computes no such bucket
Trigger: A trial's rows are cleared with `retain 1h --now`, and the database gets 30 days. History is loaded and gets a rollup. A delete cuts a bucket whose
    raw rows then expire, and is taken back. The control clears nothing.
Cause: `Undelete::as_of` (crates/shard/src/past/graft/figures.rs) leaves out all buckets before the bound of any final expiry. That includes one from before
    the rollup, which has taken only the rows that are stamped below it.
Siblings: admitted/bug_undelete_leaves_cut_bucket_wrong.py and bug_undelete_loses_figures_that_were_not_rolled_up.py.
"""

import time

from finding import CONTROL, conclude
from rig import SECOND, flush, order, rfc3339, rows, site

MONTH = 30 * 86_400

with site("--flush-interval", "1s") as plant:
    plant.save("plant", "meter,id=trial kwh=0")
    if not CONTROL:
        plant.must("database", "retain", "plant", "1h", "--now")
    plant.must("database", "retain", "plant", "30d", "--now")
    order(plant, "POST", "configure/rollup", {"db": "plant", "name": "two", "every": "2s"})
    start = int(time.time()) // 2 * 2 - MONTH + 8
    plant.save("plant", f"meter,id=a kwh=1 {start * SECOND}\nmeter,id=a kwh=2 {(start + 1) * SECOND}")
    flush(plant)
    order(plant, "POST", "delete", {"db": "plant", "table": "meter", "start": rfc3339(start), "stop": rfc3339(start + 1)})
    time.sleep(max(0, start + MONTH + 5 - time.time()))
    # This closes the expired time at once. The coordinator would in time, and now seals it.
    plant.must("database", "retain", "plant", "31d")
    time.sleep(5)
    answer = order(plant, "POST", "undelete", {"db": "plant", "table": "meter"})
    total = rows(plant, "plant", "SELECT sum(kwh) AS kwh FROM two.meter")[0]["kwh"]
    conclude(total != 3, f"the undelete answered {answer}, and the rollup has {total} of 3 kWh")
