"""In a roll, a client that had its portal described by an older node is told to prepare again by a newer one.

Kind: other
Promise: a roll fails no request (docs/start/guarantees.md)
Takes: plain use, behind a pooler
Trigger: `n * $1` with a decimal is described at the node of the last release, and run at the other. The control has both connections to the newer.
Cause: The newer node asked for descriptions below the level at which all nodes answer, and took silence for doubt.
"""

import struct

from cluster import previous, product, up
from finding import CONTROL
from messages import NUMERIC, RUN, exchange, message, prepared
from rig import DB, report

BIND = message(b"B", b"\0s\0" + struct.pack("!hhi4shh", 0, 1, 4, b"1.25", 1, 1))
with up("--nodes", "2", "--store-nodes", "1", "--", "--memory", "512MiB", binary=previous()) as cluster:
    assert cluster.write(DB, "meter n=7i 1") == 204
    cluster.nodes[1].restart(product())
    faults = []
    # A statement's description holds on the other connections of its own node, as it did before.
    for name, node, describe in [("x", int(CONTROL), BIND + message(b"D", b"P\0")), ("y", 1, message(b"D", b"Ss\0") + BIND)]:
        one, other = (prepared(cluster, f"SELECT n * $1 AS {name} FROM meter", NUMERIC, node=at) for at in (node, 1))
        first, again = exchange(one, describe + RUN), exchange(other, BIND + RUN)
        faults += [] if first[b"D"] == again[b"D"] else [f"8.75 came as {first[b'D'][6:].hex()}, then as {again[b'D'][6:].hex()}"]
report(faults, "each kept its type")
