"""Each kind of request, stopped wherever a node waits for its client, while its token is revoked."""

import json
import socket
import time
from collections.abc import Callable
from urllib.parse import urlencode, urlsplit

import psycopg
import pytest
from addresses import uri
from local_cluster import TIMEOUT_S, Cluster

Rest = Callable[[], bool]
"""Finishes a request, and says whether it succeeded."""

TOKENS = "/api/v3/configure/token"
# In these, DB stands for the database and NN for a number of the request's own.
SQL = [
    "SELECT v FROM t",
    "INSERT INTO t (time, v) VALUES (now(), NN)",
    "INSERT INTO asset VALUES (NN)",
    "CREATE VIEW viewNN AS SELECT 1 AS one",
    "CREATE TABLE tableNN (id BIGINT PRIMARY KEY)",
    "DELETE FROM asset WHERE id = 0",
]
INFLUXQL = [
    "SELECT v FROM t",
    "SHOW MEASUREMENTS",
    "SHOW DATABASES",
    "SELECT v INTO u FROM t",
    "CREATE DATABASE DB_NN",
    "DELETE FROM spare",
]
WRITES = ["/api/v3/write_lp?db=DB", "/api/v2/write?bucket=DB", "/write?db=DB"]
REQUESTS = [
    *((path, "t v=NNi NN") for path in WRITES),
    ("/api/v3/rows?db=DB&table=asset", '["id"]\n[NN]\n'),
    *(("/api/v3/query_sql", json.dumps({"db": "DB", "q": q})) for q in SQL),
    *(("/query", urlencode({"db": "DB", "q": q})) for q in INFLUXQL),
    ("/api/v3/query_influxql", json.dumps({"db": "DB", "q": INFLUXQL[0]})),
    ("/api/v3/configure/database", '{"db": "DB_NN"}'),
    (TOKENS, '{"token_name": "DB_NN", "operator": true}'),
    ("/api/v3/delete", '{"db": "DB", "table": "spare", "tags": {"s": "a"}}'),
]


def over_http(url: str, token: str, path: str, body: str, sent: int) -> Rest:
    kind = "x-www-form-urlencoded" if path == "/query" else "json"
    link = socket.create_connection(("127.0.0.1", urlsplit(url).port or 0), TIMEOUT_S)
    link.sendall(
        f"POST {path} HTTP/1.1\r\nHost: x\r\nConnection: close\r\n"
        f"Authorization: Bearer {token}\r\nContent-Type: application/{kind}\r\n"
        f"Content-Length: {len(body)}\r\n\r\n{body[:sent]}".encode()
    )

    def rest() -> bool:
        with link, link.makefile("rb") as reader:
            link.sendall(body[sent:].encode())
            answer = reader.read()
        return answer.startswith(b"HTTP/1.1 2") and b'"error"' not in answer

    return rest


def over_postgres(address: str, first: str, then: str) -> Rest:
    link = psycopg.connect(address, autocommit=True)
    link.execute(first.encode())

    def rest() -> bool:
        with link:
            link.execute(then.encode())
        return True

    return rest


def succeeds(rest: Rest) -> bool:
    try:
        return rest()
    except (psycopg.Error, ConnectionError):
        return False


@pytest.mark.parametrize("is_revoked", [True, False])
def test_no_wait_outlasts_a_revocation(
    cluster: Cluster, db: str, is_revoked: bool
) -> None:
    cluster.write(db, "t v=0i 0\nspare,s=a v=0i 0")
    for sql in (
        "CREATE TABLE asset (id BIGINT PRIMARY KEY)",
        "INSERT INTO asset VALUES (0)",
    ):
        cluster.configure("POST", "/api/v3/query_sql", db=db, q=sql)
    made = cluster.configure("POST", TOKENS, token_name=db, operator=True)
    token = json.loads(made.body)["token"]
    waiting: dict[str, Rest] = {}

    def own(text: str) -> str:
        return text.replace("DB", db).replace("NN", str(len(waiting) + 1))

    def state() -> list[object]:
        tables = ("t", "spare", "asset", "information_schema.tables", "system.audit")
        return [cluster.sql(db, f"SELECT count(*) FROM {it}").json() for it in tables]

    address = uri(cluster, db, token)
    for sql in SQL:
        waiting[sql] = over_postgres(address, "SELECT 1", own(sql))
    declare = "BEGIN; DECLARE c CURSOR FOR SELECT v FROM t"
    waiting["a cursor"] = over_postgres(address, declare, "FETCH 1 FROM c")
    for path, body in REQUESTS:
        for sent in (0, 5, -1):
            rest = over_http(cluster.url(), token, own(path), own(body), sent)
            waiting[f"{path} {body} at {sent}"] = rest
    time.sleep(0.2)
    if is_revoked:
        assert cluster.call("DELETE", f"{TOKENS}?token_name={db}").status == 200
    before = state()
    time.sleep(1)
    assert [
        name for name, rest in waiting.items() if succeeds(rest) == is_revoked
    ] == []
    assert (state() == before) == is_revoked
