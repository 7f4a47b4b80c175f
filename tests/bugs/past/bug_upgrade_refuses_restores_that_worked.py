"""After the upgrade, a table's recent raw rows cannot be restored, if under 0.8.0 a delete cut an old bucket of its rollup and `retain --now` followed.

Kind: outage
Promise: after `--now` "a restore to an earlier time succeeds without them" (docs/past.md). That page's table of refusals lacks this one
Takes: plain use, within one undo window before the upgrade
Shows: always. Release 0.8.0 restores the raw rows, and silently lacks the bucket
Trigger: Under 0.8.0 an old hour is rolled up, its first minute is erased with `--now`, and the raw rows get a day with `--now`. The node is then upgraded,
    and the database is restored to before all that. In the control the upgrade comes first.
Expected: today's row, and either the bucket, which the source still has unchanged, or an answer that names the rollup.
Cause: Release 0.8.0 scrubs without making extracts, and `add_cut_buckets` (crates/shard/src/past/restore/figures.rs) gives up the whole restore for one
    bucket without one. It no longer looks at the source's present, even if nothing has been written since.
Siblings: an undelete gets 409 and lacks those figures. By reading, a coordinator of 0.8.0 does the same during a roll.
"""

import os
import signal
import time

from cluster import product, wait_for
from finding import CONTROL, conclude
from rig import DAY, SECOND, count, flush, quiet_moment, rfc3339, site

with site("--flush-interval", "2s") as plant:

    def restart_as(binary: object) -> None:
        node = plant.nodes[0]
        node.send(signal.SIGTERM)
        wait_for("the stop", lambda: not node.alive())
        node.entry["argv"][0] = str(binary)
        plant.revive()
        plant.await_ready()

    restart_as(product() if CONTROL else os.environ["WINDLASS_0_8_BINARY"])
    hour = (time.time_ns() // DAY - 10) * DAY
    plant.save("plant", "\n".join(f"meter,id=m1 v=1i {hour + n * 600 * SECOND}" for n in range(5)) + "\nmeter,id=m1 v=1i")
    plant.must("rollup", "create", "--db", "plant", "hourly", "--every", "1h")
    flush(plant)
    time.sleep(10)
    moment = quiet_moment()
    plant.must("delete", "--db", "plant", "meter", "--stop", rfc3339(hour / SECOND + 60), "--now")
    plant.must("database", "retain", "plant", "1d", "--now")
    time.sleep(22)
    restart_as(product())
    status, text, _ = plant.ask("POST", "/api/v3/restore", {"db": "plant", "at": moment, "as": "copy"})
    is_whole = status == 200 and count(plant, "copy", "meter") == 1 and (count(plant, "copy", "hourly.meter") == 5 or "hourly" in text)
    conclude(not is_whole, f"the restore got {status} {text}")
