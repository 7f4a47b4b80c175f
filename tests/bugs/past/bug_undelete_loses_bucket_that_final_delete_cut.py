"""An undelete succeeds without a whole bucket of a rollup, if one of its rows was erased with `--now` and `retain --now` followed.

Kind: loss
Promise: "`undelete` takes back the table's last delete that was not final" (docs/use/past.md). That page excuses computing a bucket anew after a final
    retention, but this one had been computed, comes back in the control, and the answer says nothing of its loss
Takes: plain use
Shows: always, also in 0.8.0
Trigger: An old hour of five rows is rolled up, and its device is deleted by mistake. The hour's first minute is erased with `--now`, and the raw rows get
    a day with `--now`. The three come back to back, and the mistake is taken back later. The control has no final delete.
Expected: figures of four rows, or an answer that names the loss.
Got: 200, and no figures.
Cause: The final delete voids the past's figures, and `as_of` (crates/shard/src/past/graft/figures.rs) computes no bucket anew that a final retention
    has reached.
Siblings: bug_restore_lacks_bucket_that_final_delete_cut.py. Its mending takes the bucket from the present, which here lacks it too.
"""

import time

from finding import CONTROL, conclude
from rig import DAY, SECOND, flush, order, rfc3339, rows, site

DATABASES = ["plant1", "plant2", "plant3", "plant4"]

with site("--flush-interval", "2s") as plant:
    hour = (time.time_ns() // DAY - 10) * DAY
    for db in DATABASES:
        plant.save(db, "\n".join(f"meter,id=m1 v=1i {hour + n * 600 * SECOND}" for n in range(5)))
        plant.must("rollup", "create", "--db", db, "hourly", "--every", "1h")
    flush(plant)
    time.sleep(10)
    for db in DATABASES:
        order(plant, "POST", "delete", {"db": db, "table": "meter", "tags": {"id": "m1"}})
        if not CONTROL:
            order(plant, "POST", "delete", {"db": db, "table": "meter", "stop": rfc3339(hour / SECOND + 60), "now": True})
        order(plant, "PUT", "configure/database", {"db": db, "retention_period": "1d", "now": True})
        time.sleep(0.6)
    time.sleep(15)
    answers = [order(plant, "POST", "undelete", {"db": db, "table": "meter"}) for db in DATABASES]
    found = [rows(plant, db, "SELECT count(v) AS n FROM hourly.meter")[0]["n"] for db in DATABASES]
    is_silent_loss = any(n != 4 + CONTROL and not answer.get("incomplete") for n, answer in zip(found, answers, strict=True))
    conclude(is_silent_loss, f"after undeletes that succeeded, the rollups count {found} of {4 + CONTROL} rows each")
