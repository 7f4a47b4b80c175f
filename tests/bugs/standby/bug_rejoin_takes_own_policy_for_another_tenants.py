"""`rejoin` does not merge the rows of a new retention policy of an old database, if the primary has since made the first token for that database.

Kind: other
Promise: stranded points are merged, and set aside only "in a database whose name both sites gave out after the promotion" (docs/operate/standby.md)
Takes: an ordinary fault: a promotion
Shows: always. Release 0.8.0 merges them
Trigger: `plant` is from before the promotion. The old site makes its policy `week` and takes a row. The primary makes a token that reads `plant`. In the
    control it makes none.
Expected: the row at the primary.
Got: it is only in the file of unplaced rows, since "the sites have given a new database's name to different tokens".
Cause: `Tenants::may_differ` (src/standby/tenants.rs) compares the tokens of the whole family, also if that is from before the promotion and so one tenant's.
Siblings: By reading, the same if the database's one token was replaced at the primary.
"""

from finding import CONTROL, conclude
from rig import column, influxql, link_cut, need, pair, unplaced

with pair() as (east, west):
    east.save("plant", "t v=1i 1")
    west.catch_up()
    with link_cut(east, west):
        need(influxql(east, "plant", "CREATE RETENTION POLICY week ON plant DURATION 7d REPLICATION 1") == (200, {"statement_id": 0}), "a policy")
        need(east.ask("POST", "/write", "t v=2i", db="plant", rp="week")[0] == 204, "a write")
        west.must("standby", "promote")
        if not CONTROL:
            west.must("token", "create", "grafana", "--read", "plant")
    east.await_role("superseded")
    print(east.must("standby", "rejoin", "--of", west.url))
    found = column(west, "plant/week", "t")
    conclude(found != [2], f"the primary's policy has {found}; unplaced: {unplaced(east)!r}")
