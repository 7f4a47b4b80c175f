"""In a roll from 0.8.0, two restores to one time within a failover show different states if nodes of different releases take them.

Kind: wrong
Promise: P8, across databases that are restored to the same time
Takes: a failed writer, and two restores to a time before its failover, while both releases run
Shows: always
Trigger: The nodes are killed just after 19 writes. One comes back as 0.8.0. Each of two restores the database to a time in the outage. In the control
    none is of 0.8.0.
Expected: all rows in each copy.
Cause: A node of this release adds the writes that no cut had yet (crates/shard/src/past/restore/moment.rs). One of 0.8.0 takes the last cut.
"""

import os
import time

from cluster import lower
from finding import CONTROL, conclude
from rigs import rig_of

sites = rig_of("sites")


with sites.site(nodes=2) as east:
    lower(east.folder)
    east.save("plant", "t v=0i 0")
    east.save("quiet", "t v=0i 0")
    time.sleep(3)
    for number in range(1, 20):
        east.save("plant", f"t v={number}i {number}")
    east.kill(*east.nodes)
    at = sites.rfc3339(time.time() + 3)
    time.sleep(5)
    if not CONTROL:
        east.nodes[0].entry["argv"][0] = os.environ["WINDLASS_PREVIOUS_BINARY"]
    east.revive()
    east.await_ready()

    def restored(db, number, name):
        done = east.command("restore", "--db", db, "--at", at, "--as", name, "--url", east.nodes[number].url, "--token", east.token)
        assert done.returncode == 0, done.stderr
        return east.sql(name, "SELECT count(*) AS n FROM t")[0]["n"]

    rows = [restored("plant", 1, "plant1"), restored("plant", 0, "plant0")]
    quiet = [restored("quiet", number, f"quiet{number}") for number in (1, 0)]
    east.kill(east.nodes[0])
    east.nodes[0].entry["argv"][0] = east.nodes[1].entry["argv"][0]
    east.revive()
    east.await_ready()
    later = restored("plant", 1, "later")
    differ = rows != [20, 20] or quiet != [1, 1] or later != 20
    conclude(differ, f"of 20 rows, the copies have {rows}, and {later} after the roll; those of a quiet database have {quiet} of 1")
