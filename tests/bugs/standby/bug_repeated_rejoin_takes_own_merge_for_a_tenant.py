"""A `rejoin` that is run again after an interruption merges no more of a new database, since it takes what its first run made for another tenant's.

Kind: other
Promise: "Run it again if it was interrupted"; points are set aside "in a database whose name both sites gave out after the promotion" (docs/operate/standby.md)
Takes: two ordinary faults: a promotion, and an interrupted command
Shows: always. Release 0.8.0 merges them all
Trigger: Only the old site makes the database `depot` and a token for it. `rejoin` is killed once the primary has that database, and is run again. In the
    control the first run ends by itself.
Expected: all rows at the primary.
Got: only those of the first run. The file of unplaced rows has them all.
Cause: `Tenants::may_differ` (src/standby/tenants.rs) holds if the name is in use at the primary and only the old site has tokens for it. The merge itself puts
    it in use (`EnsureDatabase` in crates/standby/src/stranded/merge.rs).
Siblings: bug_rejoin_takes_own_policy_for_another_tenants.py
"""

import subprocess

from finding import CONTROL, conclude
from rig import link_cut, pair, sites, unplaced

ROWS, PADDING = 200_000, "x" * 100

with pair() as (east, west):
    east.save("plant", "t v=1i 1")
    west.catch_up()
    with link_cut(east, west):
        east.must("token", "create", "tenant", "--write", "depot")
        for first in range(0, ROWS, 5000):
            east.save("depot", "\n".join(f't v={n}i,note="{PADDING}" {n}' for n in range(first, first + 5000)))
        west.must("standby", "promote")
    east.await_role("superseded")
    west.await_role("primary")
    words = ("standby", "rejoin", "--of", west.url)
    if not CONTROL:
        with subprocess.Popen([east.binary, *words], cwd=east.folder) as command:
            sites.wait_for("the merge to begin", lambda: "depot" in west.ask("GET", "/api/v3/configure/database", format="json")[1])
            command.kill()
    print(east.must(*words))
    found = west.sql("depot", "SELECT count(*) AS n FROM t")
    conclude(found != [{"n": ROWS}], f"of {ROWS} rows the primary has {found}, and {unplaced(east).count(PADDING)} are unplaced")
