"""A field that is added to a restored database has the figures of another field, which the source got after the restored time.

Kind: wrong
Promise: A copy "is an ordinary database" (docs/use/past.md), and a query gives only what was written. That a cut bucket has "any later write" excuses no
    value under another name
Takes: plain use
Shows: always; not in 0.8.0
Trigger: After the time that is restored, the source gets the field `salary` and the tag `site` in an old hour. A final delete cuts that hour, and
    `retain --now` follows. The copy then gets its first `temp` and `room`. In the control the source's later lines have no new column.
Expected: one `temp`, 1.5, and one `room`, `hall`.
Got: also the salary as a `temp`, and the site as a `room`.
Cause: `take_from_the_present` (crates/shard/src/past/restore/figures.rs) copies every column of the present bucket. The copy has the cut's
    `next_column` (crates/catalog/src/past/copy.rs), so it gives those IDs out again.
Siblings: bug_restore_takes_later_writes_for_plain_delete.py.
"""

import time

from finding import CONTROL, conclude
from rig import DAY, SECOND, flush, quiet_moment, rfc3339, rows, site

with site("--flush-interval", "2s") as plant:
    hour = (time.time_ns() // DAY - 10) * DAY
    plant.save("plant", "\n".join(f"meter v=1i {hour + n * 600 * SECOND}" for n in range(5)))
    plant.must("rollup", "create", "--db", "plant", "hourly", "--every", "1h")
    flush(plant)
    time.sleep(10)
    moment = quiet_moment()
    for line in ["meter v=5i"] if CONTROL else ["meter salary=777", "meter,site=north v=5i"]:
        plant.save("plant", f"{line} {hour + 100 * SECOND}")
    plant.must("delete", "--db", "plant", "meter", "--stop", rfc3339(hour / SECOND + 60), "--now")
    plant.must("database", "retain", "plant", "1d", "--now")
    time.sleep(15)
    plant.must("restore", "--db", "plant", "--at", moment, "--as", "copy")
    plant.save("copy", "meter temp=1.5")
    plant.save("copy", "meter,room=hall v=1i")
    found = rows(plant, "copy", "SELECT room, max(temp) AS temp FROM hourly.meter GROUP BY room ORDER BY room")
    conclude(found != [{"room": "hall"}, {"temp": 1.5}], f"the copy got one temp, 1.5, and one room, hall, and its rollup has {found}")
