"""A restore's rollup has writes from after its time, if an ordinary delete had cut that bucket just before, and `retain --now` has followed.

Kind: wrong
Promise: "The new database shows a state that the cluster really had". Only a bucket that "a final delete has cut" is as the source has it now
    (docs/use/past.md)
Takes: plain use
Shows: always; not in 0.8.0, which gives the right figures
Trigger: One of an old hour's five rows is deleted, without `--now`. The time that is restored comes before that delete is retired, which takes about
    five minutes with the default flush interval. A wrong value is then written into that hour, and the raw rows get a day with `--now`. The control has
    no delete.
Cause: `add_cut_buckets` (crates/shard/src/past/restore/figures.rs) chains `then.rules(table).deletes` to the final ones, and lays the present bucket
    over the cut's, also where that is sound.
Siblings: a later delete or undelete in that bucket shows as well.
"""

import time

from finding import CONTROL, conclude
from rig import DAY, SECOND, flush, need, rfc3339, rows, site

FIGURES = "SELECT count(v) AS n, sum(v) AS sum FROM hourly.meter"

with site("--flush-interval", "2s") as plant:
    hour = (time.time_ns() // DAY - 10) * DAY
    plant.save("plant", "\n".join(f"meter v=1i {hour + n * 600 * SECOND}" for n in range(5)))
    plant.must("rollup", "create", "--db", "plant", "hourly", "--every", "1h")
    flush(plant)
    time.sleep(10)
    if not CONTROL:
        plant.must("delete", "--db", "plant", "meter", "--stop", rfc3339(hour / SECOND + 60))
    time.sleep(1.2)
    moment, then = rfc3339(time.time()), rows(plant, "plant", FIGURES)
    time.sleep(1.5)
    plant.save("plant", f"meter v=100i {hour + 100 * SECOND}")
    plant.must("database", "retain", "plant", "1d", "--now")
    time.sleep(15)
    status, text, _ = plant.ask("POST", "/api/v3/restore", {"db": "plant", "at": moment, "as": "copy"})
    need(status == 200 or (not CONTROL and status == 409 and "cut a rollup's bucket" in text), f"a copy, or the cause: {status} {text}")
    copy = rows(plant, "copy", FIGURES) if status == 200 else None
    conclude(copy not in (then, None), f"at that time the rollup had {then}, and the copy's has {copy}")
