"""A restore gets 409 if an ordinary delete had cut a rollup's bucket just before its time, and `retain --now` has followed. Release 0.8.0 answered it rightly.

Kind: outage
Promise: a database can be restored to any time within the undo window (docs/use/past.md)
Takes: plain use
Shows: always; not in 0.8.0
Trigger: That of bug_restore_takes_later_writes_for_plain_delete.py, which accepts the refusal. The control has no delete.
Cause: The raw rows are erased, so crates/shard/src/past/restore/figures.rs cannot compute the bucket without the deleted one.
"""

import time

from finding import CONTROL, conclude
from rig import DAY, SECOND, flush, rfc3339, rows, site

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
    restore = plant.command("restore", "--db", "plant", "--at", moment, "--as", "copy")
    copy = rows(plant, "copy", FIGURES) if restore.returncode == 0 else restore.stderr.strip()
    conclude(copy != then, f"at that time the rollup had {then}, and the copy's has {copy}")
