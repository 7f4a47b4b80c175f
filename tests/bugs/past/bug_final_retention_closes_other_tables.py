"""After a final retention on a table that has had a delete, another table of its database can no longer take its history.

Kind: outage
Promise: a rollup refuses only lines for a time whose raw rows have expired (docs/use/rollups.md)
Takes: plain use
Shows: always. 0.8.0 does not have it
Trigger: Under a rollup and a period of 30 days, `logs` loses its old rows by a delete, and gets a day with `--now`. Once they have left the past, `meter` is kept
    for ever and gets a line from a year ago. In the control that period is not final.
Cause: `Closer` (crates/chores/src/close.rs) closed the whole database's expired time, so that the past of `logs` could be scrubbed.
"""

import time

from finding import CONTROL, conclude
from rig import DAY, flush, need, site
from rigs import rig_of

admitted, TEXT = rig_of("admitted"), "mQ7-to-be-erased-zK9x"

with site("--grace", "0s", "--flush-interval", "1s") as plant:
    bucket, today = admitted.main_bucket(plant), time.time_ns() // DAY * DAY
    plant.save("plant", "\n".join(f'logs note="{note}" {today - 5 * DAY + n}' for n, note in enumerate(["a", TEXT, "z"])))
    plant.must("database", "retain", "plant", "30d", "--now")
    plant.must("rollup", "create", "--db", "plant", "ten", "--every", "10min")
    plant.save("plant", f"meter v=1 {today}")
    flush(plant)
    need(admitted.holders(bucket, TEXT), "a text that can be found")
    plant.must("delete", "--db", "plant", "logs", "--stop", time.strftime("%FT%TZ", time.gmtime((today - 2 * DAY) // 10**9)))
    need(plant.ask("POST", "/api/node/compact")[0] == 200, "a compaction")
    plant.must("table", "retain", "--db", "plant", "logs", "1d", *([] if CONTROL else ["--now"]))
    if not CONTROL:
        admitted.until(lambda: not admitted.holders(bucket, TEXT), 120)
        need(not admitted.holders(bucket, TEXT), "the erased text to leave the past")
    plant.must("table", "retain", "--db", "plant", "meter", "forever")
    status = plant.write("plant", f"meter v=2 {today - 365 * DAY}")
    conclude(status != 204, f"a line of its history gets {status}")
