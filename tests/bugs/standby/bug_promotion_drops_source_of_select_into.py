"""A promotion drops a database whose rows `SELECT … INTO` had moved to another that the standby lacks, and so loses them however old they are.

Kind: loss
Promise: "The standby has every write that was acknowledged more than `lag_seconds` ago"; a final drop is not carried out if something "came first that may
    have moved its rows" (docs/operate/standby.md)
Takes: a rare combination: the standby is behind, a database is renamed in InfluxDB's way, and the primary is lost
Shows: always. Release 0.8.1 keeps the rows
Trigger: While the standby is full, the primary runs `SELECT * INTO renamed..:MEASUREMENT FROM /.*/ GROUP BY *` and `database drop plant --now`. The primary
    is lost, and the standby gets room and is promoted. In the control `plant` is not dropped.
Expected: the rows under one of the two names.
Cause: crates/catalog/src/withdrawal.rs knows a move by a restore's record or an `INSERT`'s deed, and `INTO` leaves neither.
Siblings: bug_full_standby_deletes_segments_of_new_copy.py, bug_promotion_shortens_period_without_its_rollup.py
"""

import time

from finding import CONTROL, conclude
from rig import SMALL, column, influxql, need, site, small_standby

with site(*SMALL, nodes=1) as east:
    east.save("plant", "t,id=a v=1i 1\nt,id=b v=2i 2")
    east.ask("POST", "/api/node/flush")
    with small_standby(east) as (west, set_full):
        set_full(True)
        east.must("database", "create", "renamed")
        moved = influxql(east, "plant", 'SELECT * INTO "renamed"..:MEASUREMENT FROM /.*/ GROUP BY *')
        if not CONTROL:
            east.must("database", "drop", "plant", "--now")
        need(column(east, "renamed", "t") == [1, 2], f"the primary to have moved the rows: {moved}")
        time.sleep(7)
        east.kill()
        set_full(False)
        west.must("standby", "promote")
        west.await_ready()
        found = {db: column(west, db, "t") for db in ("renamed", "plant")}
conclude([1, 2] not in found.values(), f"the promoted site has {found}")
