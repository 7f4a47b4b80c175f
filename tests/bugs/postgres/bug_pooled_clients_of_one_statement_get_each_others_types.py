"""Two clients of a pooler share one connection's statement, and were told different types there. The first then gets the types of the second.

Kind: wrong
Promise: rows have the types that they were described with (docs/use/postgres.md)
Takes: a decimal parameter in arithmetic, and binary rows, behind a pooler
Trigger: `n * $1` is described for 2, and then for 1.25. The first client runs it again, without a description. In the control both give 2.
Cause: A value can give a result another type, and a connection kept only the last description of a statement.
"""

from finding import CONTROL
from messages import NUMERIC, RUN, bound, exchange, message, prepared
from rig import DB, plant, report

PORTAL = message(b"D", b"P\0")
with plant() as cluster:
    assert cluster.write(DB, "meter n=7i 1") == 204
    faults = {}
    for first, described in (("a portal", bound("2") + PORTAL), ("the statement", message(b"D", b"Ss\0") + bound("2"))):
        link = prepared(cluster, f"SELECT n * $1 AS x FROM meter -- {first}", NUMERIC)
        told = exchange(link, described + RUN)
        exchange(link, (described if CONTROL else bound("1.25") + PORTAL) + RUN)
        again = exchange(link, bound("2") + RUN, may_fail=not CONTROL)
        is_right = again.get(b"D") == told[b"D"] or b"cached plan must not change result type" in again.get(b"E", b"")
        faults[first] = is_right or f"14 came as {told[b'D'][6:].hex()}, then as {again[b'D'][6:].hex()}"
report([it for it in faults.values() if it is not True], "each had its own type, or was told to prepare again")
