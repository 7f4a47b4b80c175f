"""A pooler moves a client to a connection on which only another client had the statement described, with other types. It gets those.

Kind: wrong
Promise: rows have the types that they were described with (docs/use/postgres.md)
Takes: a decimal parameter in arithmetic with integers, and binary rows, behind a pooler
Shows: always
Trigger: `n * $1` is described for 2 on one connection, and for 1.25 on another, where the first client runs it next. The control casts the result.
Cause: A value can give a result another type, and those messages are the same as the second client's own next run.
"""

from finding import CONTROL
from messages import NUMERIC, RUN, bound, exchange, message, prepared
from rig import DB, plant, report

PORTAL, PRODUCT = message(b"D", b"P\0"), "CAST(n * $1 AS DOUBLE)" if CONTROL else "n * $1"
with plant() as cluster:
    assert cluster.write(DB, "meter n=7i 1") == 204
    one, other = (prepared(cluster, f"SELECT {PRODUCT} AS x FROM meter", NUMERIC) for _ in range(2))
    told = exchange(one, bound("2") + PORTAL + RUN)
    exchange(other, bound("1.25") + PORTAL + RUN)
    again = exchange(other, bound("2") + RUN, may_fail=not CONTROL)
is_right = again.get(b"D") == told[b"D"] or b"E" in again
report([] if is_right else [f"14 came as {told[b'D'][6:].hex()}, then as {again[b'D'][6:].hex()}"], "both had one type")
