"""A full standby frees a database that a client had copied into another and then dropped, and has neither once it is promoted.

Kind: loss
Promise: "Promoting a standby after a site is lost loses at most the lag that it reported" (P8)
Takes: a rare combination: the standby's store stays full, a client moves a database into one that was there already, and the primary is lost
Shows: always, also in 0.8.1
Trigger: While the standby is full, a client copies `former` into `plant`, and drops `former` with `--now`. The primary is lost, and the standby gets room and
    is promoted. In the control the drop is without `--now`.
Expected: the row under one of the two names, if need be after an undrop.
Cause: crates/standby/src/mirror/room.rs deletes the segments of a destroyed database to make room, and a client's copy leaves no sign.
Siblings: bug_promotion_drops_source_of_clients_copy.py, bug_full_standby_never_frees_its_disk.py
"""

import time

from finding import CONTROL, conclude
from rig import SMALL, column, need, site, small_standby

with site(*SMALL, nodes=1) as east:
    east.save("plant", "beat v=0i")
    east.save("former", "t v=1i 1")
    east.ask("POST", "/api/node/flush")
    with small_standby(east) as (west, set_full):
        set_full(True)
        east.save("plant", "t v=1i 1")
        east.must("database", "drop", "former", *([] if CONTROL else ["--now"]))
        time.sleep(8)
        east.kill()
        set_full(False)
        west.must("standby", "promote")
        west.await_ready()
        is_back = west.command("database", "undrop", "former").returncode == 0
        need(not is_back or west.command("verify").returncode == 0, "a database that can be brought back to be whole")
        found = {db: column(west, db, "t") for db in ("plant", "former")}
conclude([1] not in found.values(), f"the promoted site has {found}")
