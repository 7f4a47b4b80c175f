"""A statement that a pooler runs on a new connection has the types that its client was told of, or is refused."""

import socket
import struct

import pytest
from local_cluster import Cluster

NUMERIC, FLOAT8 = 1700, 701


def message(kind: bytes, body: bytes) -> bytes:
    return kind + struct.pack("!i", len(body) + 4) + body


def exchange(
    link: socket.socket, sent: bytes, last: bytes = b"Z"
) -> dict[bytes, bytes]:
    link.sendall(sent)
    answers: dict[bytes, bytes] = {}
    while last not in answers:
        kind, size = struct.unpack("!ci", link.recv(5, socket.MSG_WAITALL))
        answers[kind] = link.recv(size - 4, socket.MSG_WAITALL) if size > 4 else b""
    return answers


def run(
    cluster: Cluster, db: str, node: int, value: str, described: str
) -> dict[bytes, bytes]:
    """On a new connection, for binary rows."""
    host, port = cluster.nodes[node]["pg_address"].split(":")
    start = struct.pack("!i", 3 << 16) + f"user\0me\0database\0{db}\0\0".encode()
    sql = b's\0SELECT max("Starts") * $1 AS x FROM turbine\0'
    values = struct.pack("!hhi", 0, 1, len(value)) + value.encode()
    sent = [
        message(b"P", sql + struct.pack("!hi", 1, NUMERIC)),
        message(b"D", b"Ss\0") * (described == "statement"),
        message(b"B", b"\0s\0" + values + struct.pack("!hh", 1, 1)),
        message(b"D", b"P\0") * (described == "portal"),
        message(b"E", bytes(5)) + message(b"S", b""),
    ]
    with socket.create_connection((host, int(port))) as link:
        exchange(link, message(b"", start), b"R")
        exchange(link, message(b"p", cluster.token.encode() + b"\0"))
        return exchange(link, b"".join(sent))


@pytest.mark.parametrize(
    ("described", "oid"), [("statement", NUMERIC), ("portal", FLOAT8)]
)
def test_any_node_keeps_to_the_description(
    cluster: Cluster, farm: str, described: str, oid: int
) -> None:
    first = run(cluster, farm, 0, "1.25", described)
    assert struct.unpack("!i", first[b"T"][10:14]) == (oid,)
    assert run(cluster, farm, 1, "1.25", "")[b"D"] == first[b"D"]


def test_another_value_keeps_the_type_that_a_portal_had(
    cluster: Cluster, farm: str
) -> None:
    run(cluster, farm, 0, "1.25", "portal")
    assert run(cluster, farm, 1, "2", "")[b"D"][6:] == struct.pack("!d", 6)


@pytest.mark.parametrize("descriptions", [[], ["statement", "portal"]])
def test_a_doubt_is_refused(
    cluster: Cluster, farm: str, descriptions: list[str]
) -> None:
    for node, described in enumerate(descriptions):
        run(cluster, farm, node, "1.25", described)
    answers = run(cluster, farm, 2, "1.25", "")
    assert b"D" not in answers
    assert b"cached plan must not change result type" in answers[b"E"]
