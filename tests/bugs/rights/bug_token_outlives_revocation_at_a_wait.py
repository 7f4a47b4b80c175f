"""A request that waits for its client goes on after its token has been revoked.

Kind: leak
Promise: a revocation takes hold within a second (docs/tokens.md)
Takes: a client that stalls, by chance or on purpose
Shows: always
Trigger: Each kind of request is stopped at each point where a node can wait for its client: before, within and at the end of its body, and between the calls
    of Flight or the statements of PostgreSQL's protocol. The token is revoked, and all go on. The control revokes nothing, and all must succeed.
Cause: Rights were checked once, when a request or a connection began.
"""

import json
import socket
import time
from collections.abc import Callable
from urllib.parse import urlencode, urlsplit

import psycopg
import pyarrow
from finding import CONTROL, conclude
from flightsql import FlightSQLClient
from rig import User, connect, need, rows, run, small, token

Rest = Callable[[], bool]
"""Finishes a request, and says whether it succeeded."""
SQL = [
    "SELECT v FROM t",
    "INSERT INTO t (time, v) VALUES (now(), {n})",
    "INSERT INTO asset VALUES ({n})",
    "CREATE VIEW view{n} AS SELECT 1 AS one",
    "CREATE TABLE table{n} (id BIGINT PRIMARY KEY)",
    "DELETE FROM asset WHERE id = 0",
]
INFLUXQL = ["SELECT v FROM t", "SHOW MEASUREMENTS", "SHOW DATABASES", "SELECT v INTO u FROM t", "CREATE DATABASE new{n}", "DELETE FROM spare"]
REQUESTS: list[tuple[str, Callable[[int], str]]] = [
    *((path, "t v={0}i {0}".format) for path in ("/api/v3/write_lp?db=plant", "/api/v2/write?bucket=plant", "/write?db=plant")),
    ("/api/v3/rows?db=plant&table=asset", '["id"]\n[{}]\n'.format),
    *(("/api/v3/query_sql", lambda n, q=q: json.dumps({"db": "plant", "q": q.format(n=n)})) for q in SQL),
    *(("/query", lambda n, q=q: urlencode({"db": "plant", "q": q.format(n=n)})) for q in INFLUXQL),
    ("/api/v3/query_influxql", lambda _: json.dumps({"db": "plant", "q": INFLUXQL[0]})),
    ("/api/v3/configure/database", lambda n: json.dumps({"db": f"new{n}"})),
    ("/api/v3/configure/token", lambda n: json.dumps({"token_name": f"new{n}", "operator": True})),
    ("/api/v3/delete", lambda _: json.dumps({"db": "plant", "table": "spare", "tags": {"s": "a"}})),
]


def over_http(path: str, body: str, sent: int) -> Rest:
    kind = "application/x-www-form-urlencoded" if path == "/query" else "application/json"
    head = f"POST {path} HTTP/1.1\r\nHost: x\r\nConnection: close\r\nAuthorization: Bearer {user.token}\r\nContent-Type: {kind}\r\n"
    link = socket.create_connection(("127.0.0.1", port), 60)
    link.sendall(f"{head}Content-Length: {len(body)}\r\n\r\n{body[:sent]}".encode())

    def rest() -> bool:
        with link:
            link.sendall(body[sent:].encode())
            answer = link.makefile("rb").read()
        return answer.startswith(b"HTTP/1.1 2") and b'"error"' not in answer

    return rest


def over_postgres(first: str, then: str) -> Rest:
    link = connect(user, "plant")
    link.execute(first)
    return lambda: bool(link.execute(then))


def over_flight(sql: str) -> Rest:
    client = FlightSQLClient(host="127.0.0.1", port=port, insecure=True, token=user.token, metadata={"database": "plant"})
    ticket = client.execute(sql).endpoints[0].ticket
    return lambda: client.do_get(ticket).read_all() is not None


def succeeds(rest: Rest) -> bool:
    try:
        return rest()
    except (psycopg.Error, pyarrow.ArrowException, ConnectionError):
        return False


def state() -> list[object]:
    return [rows(operator, "plant", f"SELECT count(*) FROM {it}") for it in ("t", "spare", "asset", "information_schema.tables", "system.audit")]


with small() as cluster:
    operator, port = User(cluster), urlsplit(cluster.nodes[0].url).port
    need(operator.write("plant", "t v=0i 0\nspare,s=a v=0i 0") == 204, "a write")
    rows(operator, "plant", "CREATE TABLE asset (id BIGINT PRIMARY KEY)")
    rows(operator, "plant", "INSERT INTO asset VALUES (0)")
    user, waiting = token(cluster, "doomed", "--operator"), {}
    for sql in SQL:
        waiting[f"Flight: {sql}"] = over_flight(sql.format(n=len(waiting) + 1))
        waiting[f"PostgreSQL: {sql}"] = over_postgres("SELECT 1", sql.format(n=len(waiting) + 1))
    waiting["a cursor"] = over_postgres("BEGIN; DECLARE c CURSOR FOR SELECT v FROM t", "FETCH 1 FROM c")
    for path, body_of in REQUESTS:
        for sent in (0, 5, -1):
            body = body_of(len(waiting) + 1)
            waiting[f"{path} {body} at {sent}"] = over_http(path, body, sent)
    time.sleep(0.2)
    if not CONTROL:
        run(cluster, "token", "revoke", "doomed")
    before = state()
    time.sleep(1)
    wrong = [name for name, rest in waiting.items() if succeeds(rest) != CONTROL]
    conclude(bool(wrong) or (state() != before) != CONTROL, f"of {len(waiting)} requests, these ended wrongly: {wrong}")
