"""A restore lacks a whole bucket of a rollup, which it had at that time, if one of its rows was erased with `--now` and `retain --now` followed.

Kind: wrong
Promise: PA3 and PA11: a restore has every earlier write but those erased, and lacks only "the figures of those that were not rolled up by its time"
    (docs/use/past.md)
Takes: plain use
Shows: always
Trigger: An old hour of five rows is rolled up. After the time that is restored, one of them is erased with `--now`, and then the raw rows get a day with
    `--now`. The source's rollup counts four. The control has no delete.
Cause: The copy gets the cut's figures and the later delete, which voids their bucket, so that it must be computed from raw rows. The scrub has freed
    those, since `FinalExpiry::frees_before` (crates/catalog/src/past/expiry.rs) asks only whether the source's present rollup has taken over.
Siblings: each series and bucket at either end of such a delete.
"""

import time

from finding import CONTROL, conclude
from rig import DAY, SECOND, flush, need, quiet_moment, rfc3339, rows, site

with site("--flush-interval", "2s") as plant:
    hour = (time.time_ns() // DAY - 10) * DAY
    plant.save("plant", "\n".join(f"meter v=1i {hour + n * 600 * SECOND}" for n in range(5)))
    plant.must("rollup", "create", "--db", "plant", "hourly", "--every", "1h")
    flush(plant)
    time.sleep(10)
    moment = quiet_moment()
    if not CONTROL:
        plant.must("delete", "--db", "plant", "meter", "--stop", rfc3339(hour / SECOND + 60), "--now")
    plant.must("database", "retain", "plant", "1d", "--now")
    time.sleep(20)
    plant.must("restore", "--db", "plant", "--at", moment, "--as", "copy")
    source, copy = (rows(plant, db, "SELECT count(v) AS n FROM hourly.meter")[0]["n"] for db in ("plant", "copy"))
    need(source == 4 + CONTROL, "the source's figures")
    conclude(copy != source, f"the source's rollup counts {source} rows, and the copy's {copy}")
