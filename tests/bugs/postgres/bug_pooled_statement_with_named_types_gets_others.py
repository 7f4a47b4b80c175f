"""Behind a pooler, a client that names its parameters' types and has its statement described gets a float for the decimal that it was told of.

Kind: wrong
Promise: rows have the types that they were described with (docs/use/postgres.md)
Takes: a rare combination, behind a pooler
Trigger: `n * $1` with a decimal is described as a statement, and run on another connection for binary rows. The control keeps its connection.
Cause: A value can give other types than the statement's samples. The other connection cannot tell this client from one that had its portal described.
"""

import struct

from finding import CONTROL
from messages import NUMERIC, RUN, exchange, message, prepared
from rig import DB, plant, report

BIND = message(b"B", b"\0s\0" + struct.pack("!hhi4shh", 0, 1, 4, b"1.25", 1, 1))
with plant() as cluster:
    assert cluster.write(DB, "meter n=7i 1") == 204
    one, other = (prepared(cluster, "SELECT n * $1 AS x FROM meter", NUMERIC) for _ in range(2))
    first = exchange(one, message(b"D", b"Ss\0") + BIND + RUN)
    again = exchange(one if CONTROL else other, BIND + RUN)
report([] if first[b"D"] == again[b"D"] else [f"8.75 came as {first[b'D'][6:].hex()}, then as {again[b'D'][6:].hex()}"], "both had one type")
