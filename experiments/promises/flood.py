"""Bursts on connections that stay open, which make a node spread over event loops and gather again."""

from __future__ import annotations

import itertools
import json
import time
from http.client import HTTPConnection, HTTPException

from record import Op, Verdict, of

from client import PATIENCE, TOKEN, Client

# The same rows every time, so they cost a node its time and little room.
BALLAST = "".join(f"ballast,id=d{n} a=1,b=2,c=3 1\n" for n in range(3000))


def exchange(connection: HTTPConnection, path: str, body: str) -> tuple[int, bytes]:
    try:
        connection.request("POST", path, body, {"Authorization": f"Bearer {TOKEN}"})
        reply = connection.getresponse()
        return reply.status, reply.read()
    except (OSError, HTTPException):
        connection.close()
        return 0, b""


def drive(client: Client, sender: int) -> None:
    connection = HTTPConnection("127.0.0.1", client.ports[0], timeout=PATIENCE)
    sql = f"SELECT max(n) n, count(*) c FROM counts WHERE id = '{sender}'"
    for n in itertools.count(1):
        while client.running() and time.monotonic() % 8 > 3:
            time.sleep(0.05)
        start, lines = time.monotonic(), f"{BALLAST}counts,id={sender} n={n}i {n}"
        while exchange(connection, "/write?db=flood", lines)[0] != 204:
            time.sleep(0.2)
        ask = json.dumps({"db": "flood", "q": sql})
        status, body = exchange(connection, "/api/v3/query_sql", ask)
        found = json.loads(body) if status == 200 else None
        client.add("count", start, sender=sender, n=n, found=found)
        if not client.running():
            return


def check(ops: list[Op], verdict: Verdict) -> None:
    for op in (op for op in of(ops, "count") if op["found"] is not None):
        verdict.checked["counts in a flood"] += 1
        if op["found"] != [{"n": op["n"], "c": op["n"]}]:
            verdict.fail("P1 a count is wrong", str(op))
