"""`rejoin` merges a stranded row that the primary has deleted twice, if one of those deletes was taken back at the second try during a roll.

Kind: leak
Promise: docs/operate/standby.md, "Stranded rows": a point that the primary has deleted since "stays as the primary has it"
Takes: a promotion, a node of 0.8.0, and an object of the past that is lost for a while
Shows: always
Trigger: The promoted standby deletes a stranded row's time, takes a row, and deletes that time again. The undelete fails for a lost segment, and succeeds once
    that is back. In the control nothing is lost.
Cause: Beside 0.8.0 the feed tells of an undelete as it begins, so twice here. Each event took one of the two equal deletes back.
"""

import os
import time

from cluster import lower
from finding import CONTROL, conclude
from rig import SMALL, column, link_cut, need, site
from rigs import rig_of

admitted = rig_of("admitted")
FLAGS = (*SMALL, "--grace", "0s", "--flush-interval", "1s")
DELETE = ("delete", "--db", "plant", "t", "--stop", "2024-01-01T00:00:40Z")

with site(*FLAGS, nodes=1) as east, site(*FLAGS, number=1, of=east) as west:
    lower(east.folder)
    west.catch_up()
    east.save("plant", "t v=0i 0")
    west.catch_up()
    with link_cut(east, west):
        time.sleep(1)
        east.save("plant", f"t v=-1i 1\nt v=-2i {2 * admitted.START}")
        west.must("standby", "promote")
        west.await_ready()
    west.kill(west.nodes[1])
    west.nodes[1].entry["argv"][0] = os.environ["WINDLASS_PREVIOUS_BINARY"]
    west.revive()
    west.await_ready()
    west.must(*DELETE)
    admitted.await_retirement(west)
    admitted.put_rows(west, "plant", 0, 100)
    admitted.flush(west)
    admitted.let_the_wal_go(west)
    time.sleep(2)
    bucket, before = admitted.main_bucket(west), set(admitted.listed(west, "plant"))
    west.must(*DELETE)
    need(admitted.until(lambda: admitted.said(west.command("catalog", "log")).count("RetireDeletes") > 1, 60), "a second retirement")
    replaced = bucket.copies(sorted(before - set(admitted.listed(west, "plant"))))
    if not CONTROL:
        bucket.delete(*replaced)
        west.kill(west.nodes[1])
        admitted.start_on_empty_folders(west)
        need(west.command("undelete", "--db", "plant", "t").returncode, "an undelete that fails")
        bucket.put_back(replaced)
    west.must("undelete", "--db", "plant", "t")
    print(east.must("standby", "rejoin", "--of", west.url))
    rows = column(west, "plant", "t")
conclude(rows != [*range(100), -2], f"the primary has {len(rows)} rows, and of the stranded ones {[it for it in rows if it < 0]}, where -1 was deleted")
