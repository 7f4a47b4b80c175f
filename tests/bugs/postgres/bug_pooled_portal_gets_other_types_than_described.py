"""A client that has had its portal described, and runs it again on another connection, gets a float as the bytes of a decimal. 0.8.0 sends a float.

Kind: wrong
Promise: rows have the types that they were described with (docs/use/postgres.md)
Takes: plain use, behind a pooler
Trigger: `n * $1` with a decimal is described by its portal, as JDBC does. Another connection then runs it for binary rows, undescribed. The control keeps its connection.
Cause: `execute` in crates/postgres/src/session/extended.rs then goes by the statement's description, which has numeric where the portal's has double precision.
Siblings: `integral(kw, method => $1)` is refused there, since no sample of text fits it.
"""

import struct

from finding import CONTROL
from messages import NUMERIC, RUN, exchange, message, prepared
from rig import DB, plant, report

BIND = message(b"B", b"\0s\0" + struct.pack("!hhi4shh", 0, 1, 4, b"1.25", 1, 1))
with plant() as cluster:
    assert cluster.write(DB, "meter n=7i 1") == 204
    one, other = (prepared(cluster, "SELECT n * $1 AS x FROM meter", NUMERIC) for _ in range(2))
    first = exchange(one, BIND + message(b"D", b"P\0") + RUN)
    again = exchange(one if CONTROL else other, BIND + RUN)
report([] if first[b"D"] == again[b"D"] else [f"8.75 came as {first[b'D'][6:].hex()}, then as {again[b'D'][6:].hex()}"], "both had one type")
