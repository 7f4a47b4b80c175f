"""A standby that falls behind during an `INSERT … SELECT` drops that one's source at its promotion, and so loses the rows that it had not got again.

Kind: loss
Promise: "The standby has every write that was acknowledged more than `lag_seconds` ago"; a final drop is not carried out if something "came first that may
    have moved its rows" (docs/operate/standby.md)
Takes: a rare combination: a table is moved, the copy fills the standby's disk, and the primary is lost
Shows: always. Release 0.8.1 keeps the rows
Trigger: The standby has room for a third of the copy. The primary, whose store takes half a second for a write, runs
    `INSERT INTO moved SELECT … FROM t` and `table drop t --now`, and is lost. The standby gets room and is promoted.
    In the control `t` is not dropped.
Expected: the rows under one of the two names.
Cause: crates/catalog/src/withdrawal.rs knows a move by a deed after the standby's cut, and an `INSERT` commits its deed before its rows.
Siblings: The same for a restore that is under way in the cut, which the promotion calls off. bug_promotion_drops_source_of_select_into.py
"""

import secrets
import time

from finding import CONTROL, conclude
from proxy import Request, minio
from rig import need, site, small_standby

ROWS = 24 * 1024
WHOLE = [{"n": ROWS}]

with minio() as gateway, site("--memory", "2GiB", nodes=1, flags=gateway.flags) as east:
    for first in range(0, ROWS, 1024):
        east.save("plant", "\n".join(f't v="{secrets.token_urlsafe(1024)}" {n}' for n in range(first, first + 1024)))
    east.save("plant", 'moved v="" 0')
    with small_standby(east, "--disk-cache", "1MiB") as (west, set_full):
        set_full(True, room=10)
        inner = gateway.rule

        def slowly(request: Request) -> bytes:
            time.sleep(0.5 if request.method == "PUT" and request.key.startswith("wal/") else 0)
            return inner(request)

        gateway.rule = slowly
        done = east.sql("plant", "INSERT INTO moved (time, v) SELECT time, v FROM t")
        need(east.sql("plant", "SELECT count(*) AS n FROM moved") == WHOLE, f"the primary to have moved the rows: {done}")
        if not CONTROL:
            east.must("table", "drop", "--db", "plant", "t", "--now")
        time.sleep(7)
        east.kill()
        set_full(False)
        west.must("standby", "promote")
        west.await_ready()
        found = {table: west.sql("plant", f"SELECT count(*) AS n FROM {table}") for table in ("t", "moved")}
conclude(WHOLE not in found.values(), f"of {ROWS} rows, the promoted site has {found}")
