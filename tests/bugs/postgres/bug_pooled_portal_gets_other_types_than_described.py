"""A client that has had its portal described, and runs it again on another connection, gets a float as the bytes of a decimal. 0.8.0 sends a float.

Kind: wrong
Promise: rows have the types that they were described with (docs/postgres.md)
Takes: plain use, behind a pooler
Trigger: `n * $1` with a decimal is described by its portal, as JDBC does. Another connection then runs it for binary rows, undescribed. The control keeps its connection.
Cause: `execute` in crates/postgres/src/session/extended.rs then goes by the statement's description, which has numeric where the portal's has double precision.
Siblings: `integral(kw, method => $1)` is refused there, since no sample of text fits it.
"""

import socket
import struct

from finding import CONTROL
from rig import DB, plant, report

NUMERIC = 1700


def message(kind: bytes, body: bytes) -> bytes:
    return kind + struct.pack("!i", len(body) + 4) + body


def exchange(link: socket.socket, sent: bytes, last: bytes = b"Z") -> dict[bytes, bytes]:
    link.sendall(sent)
    answers: dict[bytes, bytes] = {}
    while last not in answers:
        kind, size = struct.unpack("!ci", link.recv(5, socket.MSG_WAITALL))
        answers[kind] = link.recv(size - 4, socket.MSG_WAITALL) if size > 4 else b""
    assert b"E" not in answers, answers
    return answers


def prepared(address: str, token: str) -> socket.socket:
    host, port = address.split(":")
    link = socket.create_connection((host, int(port)))
    exchange(link, message(b"", struct.pack("!i", 3 << 16) + f"user\0me\0database\0{DB}\0\0".encode()), b"R")
    exchange(link, message(b"p", token.encode() + b"\0"))
    exchange(link, message(b"P", b"s\0SELECT n * $1 AS x FROM meter\0" + struct.pack("!hi", 1, NUMERIC)) + message(b"S", b""))
    return link


BIND = message(b"B", b"\0s\0" + struct.pack("!hhi4shh", 0, 1, 4, b"1.25", 1, 1))
RUN = message(b"E", bytes(5)) + message(b"S", b"")
with plant() as cluster:
    assert cluster.write(DB, "meter n=7i 1") == 204
    one, other = (prepared(cluster.nodes[0].entry["pg_address"], cluster.token) for _ in range(2))
    first = exchange(one, BIND + message(b"D", b"P\0") + RUN)
    again = exchange(one if CONTROL else other, BIND + RUN)
report([] if first[b"D"] == again[b"D"] else [f"8.75 came as {first[b'D'][6:].hex()}, then as {again[b'D'][6:].hex()}"], "both had one type")
