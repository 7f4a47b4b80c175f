"""Behind a pooler, asyncpg reads 3.5e-323 for 7, since the row comes in another type than was described on another connection.

Kind: wrong
Promise: rows have the types that they were described with (docs/use/postgres.md)
Takes: plain use, behind a pooler
Trigger: A statement is described, and then prepared and run on another connection with a NULL, as asyncpg sends it. The control keeps its connection.
Cause: crates/postgres/src/session/extended.rs knew a description only on the connection that gave it, and elsewhere went by the values.
"""

import struct

from finding import CONTROL
from messages import RUN, exchange, message, prepared
from rig import DB, plant, report

BIND = message(b"B", b"\0s\0" + struct.pack("!hhhihh", 1, 1, 1, -1, 1, 1))
with plant() as cluster:
    assert cluster.write(DB, "meter n=7i,kw=1.5 1") == 204
    one, other = (prepared(cluster, "SELECT CASE WHEN kw > $1 THEN $1 ELSE n END FROM meter") for _ in range(2))
    first = exchange(one, message(b"D", b"Ss\0") + BIND + RUN)
    again = exchange(one if CONTROL else other, BIND + RUN)
report([] if first[b"D"] == again[b"D"] else [f"7 came as {first[b'D'][6:].hex()}, then as {again[b'D'][6:].hex()}"], "both had one type")
