"""A restore gets 409 for a cut bucket if its time is just after a delete that has been taken back since, even one of other rows.

Kind: outage
Promise: "A bucket that a delete has cut is first computed for each of its past states, so a restore or an undelete has what that delete left of it", and
    after `--now` "a restore to an earlier time succeeds without them" (docs/use/past.md). That page's table of refusals lacks this one
Takes: plain use
Shows: always. Release 0.8.0 answers the restore
Trigger: An old hour is rolled up. A device is deleted for all time, and that is taken back after the time that is restored. The hour's first minute is then
    erased with `--now`, and the raw rows get a day with `--now`. The control does not take the delete back.
Cause: The ID of an extract has the last plain delete that overlaps its bucket. `CutBuckets::sealed` (crates/shard/src/past/buckets.rs) knows only the deletes
    that are in force or can still be undone, so it makes no extract for the state with the other one, and the scrub frees the raw rows.
Siblings: by reading, a delete whose note has lapsed, at a cut from before it was retired.
"""

import time

from finding import CONTROL, conclude
from rig import DAY, SECOND, flush, quiet_moment, rfc3339, site

with site("--flush-interval", "2s") as plant:
    hour = (time.time_ns() // DAY - 10) * DAY
    plant.save("plant", "\n".join(f"meter,id=m1 v=1i {hour + n * 600 * SECOND}" for n in range(5)))
    plant.must("rollup", "create", "--db", "plant", "hourly", "--every", "1h")
    flush(plant)
    time.sleep(10)
    plant.must("delete", "--db", "plant", "meter", "--tag", "id=m7")
    moment = quiet_moment()
    if not CONTROL:
        plant.must("undelete", "--db", "plant", "meter")
    plant.must("delete", "--db", "plant", "meter", "--stop", rfc3339(hour / SECOND + 60), "--now")
    plant.must("database", "retain", "plant", "1d", "--now")
    time.sleep(25)
    restored = plant.command("restore", "--db", "plant", "--at", moment, "--as", "copy")
    found = plant.sql("copy", "SELECT count(v) AS n FROM hourly.meter") if restored.returncode == 0 else restored.stderr.strip()
    conclude(found != [{"n": 4}], f"a restore whose rollup should count 4 rows gave: {found}")
