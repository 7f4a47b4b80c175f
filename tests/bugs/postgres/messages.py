"""The protocol's own messages, for what a pooler does with them."""

import socket
import struct

from cluster import Cluster
from rig import DB

NUMERIC = 1700


def message(kind: bytes, body: bytes) -> bytes:
    return kind + struct.pack("!i", len(body) + 4) + body


def exchange(link: socket.socket, sent: bytes, last: bytes = b"Z", may_fail: bool = False) -> dict[bytes, bytes]:
    link.sendall(sent)
    answers: dict[bytes, bytes] = {}
    while last not in answers:
        kind, size = struct.unpack("!ci", link.recv(5, socket.MSG_WAITALL))
        answers[kind] = link.recv(size - 4, socket.MSG_WAITALL) if size > 4 else b""
    assert may_fail or b"E" not in answers, answers
    return answers


def prepared(cluster: Cluster, sql: str, *types: int, node: int = 0) -> socket.socket:
    """A new connection, on which the statement has the name `s`."""
    host, port = cluster.nodes[node].entry["pg_address"].split(":")
    link = socket.create_connection((host, int(port)))
    exchange(link, message(b"", struct.pack("!i", 3 << 16) + f"user\0me\0database\0{DB}\0\0".encode()), b"R")
    exchange(link, message(b"p", cluster.token.encode() + b"\0"))
    exchange(link, message(b"P", f"s\0{sql}\0".encode() + struct.pack(f"!h{len(types)}i", len(types), *types)) + message(b"S", b""))
    return link


def bound(value: str) -> bytes:
    """Binds `s` to one value, for binary rows."""
    return message(b"B", b"\0s\0" + struct.pack(f"!hhi{len(value)}shh", 0, 1, len(value), value.encode(), 1, 1))


RUN = message(b"E", bytes(5)) + message(b"S", b"")
