"""A switch goes through although a segment has rotted at the standby, so queries that the old primary answered fail at the new one.

Kind: outage
Promise: docs/operate/standby.md: a switch "loses nothing. The standby first checks that its bucket is whole"
Takes: one object that rots in a store which does not check it
Shows: always. 0.8.0 has it too
Trigger: A bit of a segment is changed in the standby's bucket, and the standby's node is restarted. After two sweeps the sites switch. In the control the
    segment is deleted instead.
Cause: `restock_rows` in crates/standby/src/mirror/stock.rs goes by a listing, and nothing reads what the standby has stored.
"""

import time

from finding import CONTROL, conclude
from rig import SMALL, need, pair
from rigs import rig_of

base = rig_of("backup")

with pair(*SMALL, "--grace", "0s", "--flush-interval", "1s") as (east, west):
    base.put_rows(east, "plant", 0, 100)
    base.flush(east)
    base.let_the_wal_go(east)
    west.catch_up()
    bucket, (segment,) = base.main_bucket(west), base.main_bucket(east).segments()
    need(segment in bucket.keys(), "the standby's copy")
    west.kill(*west.nodes)
    (bucket.delete if CONTROL else bucket.flip)(segment)
    base.start_on_empty_folders(west)
    time.sleep(25)
    switch = west.command("standby", "switch")
    rows = (east if switch.returncode else west).sql("plant", "SELECT sum(v) AS total FROM t")
conclude(rows != [{"total": 4950}], f"the switch exits with {switch.returncode}, and the primary answers {rows}")
