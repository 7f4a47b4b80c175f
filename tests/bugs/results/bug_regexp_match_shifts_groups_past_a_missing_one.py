"""`regexp_match` leaves out a group that took no part in the match, so the later ones move up, and a device's number is given as its site.

Kind: wrong
Promise: Q1 (the whole answer, or a failure)
Takes: plain use
Shows: always.
Trigger: names such as `north-WT07` and `WT08` are taken apart by a pattern whose first group is optional. In the control every name has it.
Expected: NULL in the place of that group, as in PostgreSQL, so that `[2]` is the second group in every row.
Cause: Arrow's kernel `regexp_match` flattens the captures, which passes over those that are `None`.
Fix: a function of the project's own that appends NULL for them.
Siblings: alternatives, as in `(A)|(B)`.
"""

from finding import CONTROL, conclude
from results_rig import one_node, rows

MEANT = [{"site": "north", "number": "07"}, {"site": "south", "number": "08"} if CONTROL else {"number": "08"}]
with one_node() as cluster:
    assert cluster.write("plant", f"turbine,id=north-WT07 kw=1 1\nturbine,id={'south-' if CONTROL else ''}WT08 kw=1 2") == 204
    parts = "SELECT time, regexp_match(id, '^(?:([a-z]+)-)?WT([0-9]+)$') AS part FROM turbine"
    given = rows(cluster, f"SELECT part[1] AS site, part[2] AS number FROM ({parts}) ORDER BY time")
conclude(given != MEANT, f"meant {MEANT}, given {given}")
