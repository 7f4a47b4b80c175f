"""`delete --now` is refused for a table that has all its raw rows, because of the rollup of a dropped table of that name. 0.8.0 carries it out.

Kind: outage
Promise: PA11, "`--now`, on a delete ... also reaches the past and the feed" (docs/use/past.md); P7, a request that one release serves, the next serves too
Takes: plain use
Shows: always
Trigger: A table with a period and a rollup is dropped, and its agents make it anew, with neither. A customer's older rows are erased
    with `--now`. The control drops the first table with `--now`.
Cause: `delete_from_namesakes` (crates/catalog/src/draft/past.rs) puts the dropped table through all of `delete_rows`, and so through
    `check_rollups_follow`. Its refusal refuses the whole request, and does not say that it is of another table.
Siblings: by reading, the limits on deletions in force, which count each namesake's.
"""

import time

from finding import CONTROL, conclude
from rig import DAY, count, need, rfc3339, site

with site("--flush-interval", "2s") as plant:
    now = time.time_ns()
    plant.save("plant", f"meter,customer=c1 kwh=1 {now}")
    plant.must("rollup", "create", "--db", "plant", "hourly", "--every", "1h", "--table", "meter")
    plant.must("table", "retain", "--db", "plant", "meter", "1d", "--now")
    plant.must("table", "retain", "--db", "plant", "meter", "2d")
    plant.must("table", "drop", "--db", "plant", "meter", *(["--now"] if CONTROL else []))
    plant.save("plant", f"meter,customer=c17 kwh=2 {now - 10 * DAY}")
    need(count(plant, "plant", "meter") == 1, "the new table's row")
    stop = rfc3339(time.time() // 3600 * 3600 - 5 * 86_400 + 600)
    status, text, _ = plant.ask("POST", "/api/v3/delete", {"db": "plant", "table": "meter", "tags": {"customer": "c17"}, "stop": stop, "now": True})
    left = count(plant, "plant", "meter")
    conclude(left > 0, f"the final delete got {status}: {text}; {left} rows are left")
