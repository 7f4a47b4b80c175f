"""Tokens, TLS, drains and malformed messages."""

import json
import os
import select
import signal
import socket
import struct
import subprocess
from pathlib import Path
from typing import Any

import psycopg
import pytest
from addresses import uri
from local_cluster import TIMEOUT_S, Cluster, started

TOKENS = "/api/v3/configure/token"


def reader_of(cluster: Cluster, db: str) -> str:
    return str(
        json.loads(
            cluster.configure(
                "POST",
                TOKENS,
                token_name=db,
                permissions=[{"resource_names": [db], "actions": ["read"]}],
            ).body
        )["token"]
    )


def assert_is_closed(connection: Any, why: str) -> None:
    assert select.select([connection], [], [], TIMEOUT_S)[0]
    with pytest.raises(psycopg.Error, match=why):
        connection.execute("SELECT 1")


def test_a_token_opens_only_its_databases(cluster: Cluster, farm: str) -> None:
    token = reader_of(cluster, farm)
    cluster.write(f"{farm}_other", "secret v=1")
    for db, password, why in [
        (farm, "wrong", "not valid"),
        (f"{farm}_other", token, "may not read"),
        ("missing", token, "may not read"),
        ("missing", None, "database not found"),
    ]:
        with pytest.raises(psycopg.OperationalError, match=why):
            psycopg.connect(uri(cluster, db, password))
    with psycopg.connect(uri(cluster, farm, token)) as connection:
        assert connection.execute("SELECT datname FROM pg_database").fetchall() == [
            (farm,)
        ]


def test_a_revocation_closes_open_connections(cluster: Cluster, farm: str) -> None:
    token = reader_of(cluster, farm)
    busy, idle = (
        psycopg.connect(uri(cluster, farm, token, node), autocommit=True)
        for node in (0, 1)
    )
    assert busy.execute("SELECT count(*) FROM turbine", prepare=True).fetchone() == (8,)
    assert cluster.call("DELETE", f"{TOKENS}?token_name={farm}").status < 300
    with pytest.raises(psycopg.OperationalError):
        busy.execute("SELECT count(*) FROM turbine", prepare=True)
    assert_is_closed(idle, "not valid")


def test_tls(tmp_path: Path) -> None:
    cert, key = str(tmp_path / "cert.pem"), str(tmp_path / "key.pem")
    request = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=test -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE"
    subprocess.run(
        [*request.split(), "-out", cert, "-keyout", key],
        check=True,
        capture_output=True,
    )
    with started(nodes=1) as cluster:
        cluster.write("db", "t v=1")
        node = cluster.nodes[0]
        with psycopg.connect(uri(cluster, "db"), autocommit=True) as plain:
            os.kill(node["pid"], signal.SIGKILL)
            assert_is_closed(plain, "closed")
        env = {**os.environ, **node["env"], "WINDLASS_PID_FILE": str(tmp_path / "pid")}
        exposed = subprocess.run(
            [*node["argv"], "--pg-listen", "0.0.0.0:0"],
            env=env,
            capture_output=True,
            timeout=TIMEOUT_S,
            check=False,
        )
        assert b"--pg-listen needs --tls-cert" in exposed.stderr
        argv = [
            *node["argv"],
            "--tls-cert",
            cert,
            "--tls-key",
            key,
            "--pg-listen",
            node["pg_address"],
        ]
        with subprocess.Popen(
            argv, env=env, stderr=subprocess.PIPE, text=True
        ) as secure:
            try:
                assert any("joined the cluster" in line for line in secure.stderr or [])
                for how in ["postgres", "direct"]:
                    with psycopg.connect(
                        uri(cluster, "db"),
                        sslmode="verify-full",
                        sslrootcert=cert,
                        sslnegotiation=how,
                        max_protocol_version="latest",
                    ) as connection:
                        rows = connection.execute(
                            "SELECT v FROM t, range(100000)"
                        ).fetchall()
                        assert connection.pgconn.ssl_in_use and rows == [(1,)] * 100_000
            finally:
                secure.kill()


def test_a_drain_closes_idle_connections_and_lets_a_result_finish() -> None:
    with started("--grace", "0s", nodes=1) as cluster:
        cluster.write("db", "t v=1")
        busy, idle = (
            psycopg.connect(uri(cluster, "db"), autocommit=True) for _ in "12"
        )
        rows = busy.cursor().stream("SELECT repeat('x', 1000) FROM range(30000)")
        next(rows)
        os.kill(cluster.nodes[0]["pid"], signal.SIGTERM)
        assert_is_closed(idle, "this node is stopping")
        assert sum(1 for _ in rows) == 29_999


def message(tag: bytes, body: bytes) -> bytes:
    return tag + struct.pack("!I", len(body) + 4) + body


@pytest.mark.parametrize(
    ("is_signed_in", "sent", "why"),
    [
        (False, b"p" + struct.pack("!I", 66_000), b"the limit is 65536"),
        (False, message(b"Q", b"SELECT 1\0"), b"send a token"),
        (True, b"Q" + struct.pack("!I", 1 << 29), b"the limit is"),
        (True, b"Q" + struct.pack("!I", 0), b"08P01"),
        (True, message(b"B", b"\0\0\xff\xff"), b"08P01"),
        (True, message(b"Q", b"SELECT '\xff'\0") + message(b"X", b""), b"UTF-8"),
    ],
)
def test_a_malformed_message_is_refused(
    cluster: Cluster, farm: str, is_signed_in: bool, sent: bytes, why: bytes
) -> None:
    host, port = cluster.nodes[0]["pg_address"].split(":")
    startup = message(b"", f"\0\3\0\0user\0me\0database\0{farm}\0\0".encode())
    password = message(b"p", f"{cluster.token}\0".encode()) if is_signed_in else b""
    with socket.create_connection((host, int(port)), TIMEOUT_S) as connection:
        connection.sendall(startup + password + sent)
        assert why in connection.makefile("rb").read()


def test_a_connection_keeps_only_so_many_statements(
    cluster: Cluster, farm: str
) -> None:
    with psycopg.connect(uri(cluster, farm), autocommit=True) as connection:
        query = f"SELECT '{'x' * 900_000}'".encode()
        outcomes = [
            connection.pgconn.prepare(b"s%d" % n, query).error_message
            for n in range(10)
        ]
        assert outcomes[0] == b"" and b"too many statements" in outcomes[-1]
        connection.execute("DEALLOCATE ALL")
        assert connection.pgconn.prepare(b"s0", query).error_message == b""
