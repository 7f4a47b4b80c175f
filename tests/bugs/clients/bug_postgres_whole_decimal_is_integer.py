"""Over PostgreSQL's protocol, a bound decimal without a fraction is an integer, so `7 / $1` with 2 gives 3.

Kind: wrong
Promise: docs/use/sql.md: a bound decimal in a quotient is "exact until it is divided, and the result is a float".
Takes: plain use
Shows: always
Trigger: the messages that psycopg sends for `Decimal(2)`. The control binds 2.0.
Expected: 3.5, as over Flight.
Got: 3.
Cause: `decimal` in crates/postgres/src/params/decode.rs gives an integer for any text that is one.
"""

import socket
import struct

from cluster import up
from finding import CONTROL, conclude

NUMERIC, VALUE = 1700, b"2.0" if CONTROL else b"2"


def message(kind: bytes, body: bytes) -> bytes:
    return kind + struct.pack("!i", len(body) + 4) + body


with up("--nodes", "1", "--store-nodes", "1") as cluster:
    assert cluster.write("d", "m n=7i") == 204
    host, port = cluster.nodes[0].entry["pg_address"].split(":")
    with socket.create_connection((host, int(port)), 60) as link, link.makefile("rb") as replies:

        def until(wanted: bytes) -> bytes:
            while True:
                kind, length = struct.unpack("!ci", replies.read(5))
                body = replies.read(length - 4)
                assert kind != b"E", body
                if kind == wanted:
                    return body

        link.sendall(message(b"", struct.pack("!hh", 3, 0) + b"user\0me\0database\0d\0\0"))
        until(b"R")
        link.sendall(message(b"p", cluster.token.encode() + b"\0"))
        until(b"Z")
        link.sendall(message(b"P", b"\0SELECT sum(n) / $1 FROM m\0" + struct.pack("!hi", 1, NUMERIC)))
        link.sendall(message(b"B", b"\0\0" + struct.pack("!hhi", 0, 1, len(VALUE)) + VALUE + bytes(2)))
        link.sendall(message(b"D", b"P\0") + message(b"E", bytes(5)) + message(b"S", b""))
        quotient = float(until(b"D")[6:])
conclude(quotient != 3.5, f"7 over the decimal {VALUE.decode()} is {quotient}")
