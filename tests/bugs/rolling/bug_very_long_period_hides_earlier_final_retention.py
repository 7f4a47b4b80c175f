"""After a roll from 0.8.0, a restore shows rows that `retain --now` erased there, if another table was then given a period such as `999y`.

Kind: leak
Promise: PA11, "The rows are hidden there at once, and a restore to an earlier time succeeds without them" (docs/past.md). 0.8.0 keeps it
Takes: a rare combination, with no fault
Shows: always
Trigger: On 0.8.0, `meter` gets a day with `--now` and then `forever`, and a table is created with a period of 999 years. The node is upgraded, and the
    restore is to a time before all that. In the control the period is 99 years.
Cause: 0.8.0 notes only its last final shortening, and `shortenings` (crates/shard/src/past/scrub/unrecorded.rs) finds the earlier ones through each
    record's `follows`. `FinalExpiry::between` (crates/catalog/src/past/expiry.rs) makes no record if the bound has not moved, which ends that chain.
Siblings: by reading, the same period on this build, before the coordinator has recorded the shortenings of 0.8.0.
"""

import os
import time

from finding import CONTROL, conclude
from rig import NEW, START, need, rfc3339, site, within

with site(binary=os.environ["WINDLASS_0_8_BINARY"]) as plant:
    plant.save("plant", f"meter v=1i {START}\nmeter v=2i {time.time_ns()}")
    need(within(10, lambda: plant.metric("past_seconds") > 1), "no past is kept")
    moment = rfc3339(time.time())
    time.sleep(1.5)
    need("final" in plant.cluster.run("table", "retain", "--db", "plant", "meter", "1d", "--now").stdout, "the period is not final")
    need(plant.cluster.run("table", "retain", "--db", "plant", "meter", "forever").returncode == 0, "the period was not lengthened")
    archive = {"db": "plant", "table": "archive", "tags": [], "fields": [], "retention_period": "99y" if CONTROL else "999y"}
    plant.must("POST", "/api/v3/configure/table", archive)
    plant.cluster.restart(plant.node, NEW)
    plant.must("POST", "/api/v3/restore", {"db": "plant", "at": moment, "as": "copy"})
    source, copy = ([row["v"] for row in plant.rows(db, "SELECT v FROM meter ORDER BY v")] for db in ("plant", "copy"))
    need(source == [2] and 2 in copy, "the young row is missing, or the old one is not erased")

conclude(1 in copy, f"the table has the values {source}, and the copy {copy}")
