"""Each statement has its own mode, limit and formats, as in PostgreSQL, and ends with its client."""

import asyncio
import itertools
import random
import socket
import struct
import time
from collections.abc import Iterator
from typing import Any

import asyncpg
import psycopg
import pytest
from addresses import uri
from local_cluster import Cluster
from psycopg import pq
from real_postgres import started_postgres
from test_psycopg import ENDLESS

# It finds no row, so a rollback has nothing to undo in PostgreSQL either.
CHANGE = "DELETE FROM asset WHERE id = 'none'"
STATEMENTS = [
    "BEGIN", "BEGIN READ ONLY", "BEGIN READ WRITE", "COMMIT", "COMMIT", "ROLLBACK", "SAVEPOINT a", "ROLLBACK TO a",
    "SET TRANSACTION READ ONLY", "SET TRANSACTION READ WRITE", "SET transaction_read_only = on",
    "SET application_name = 'kept'", "SET LOCAL application_name = 'local'", "RESET application_name", "RESET ALL",
    "SHOW application_name", "SHOW transaction_read_only", "SELECT 1", "SELECT * FROM missing", CHANGE, CHANGE,
]  # fmt: skip


@pytest.fixture(scope="module")
def postgres() -> Iterator[str]:
    with started_postgres() as address:
        yield address


def results(link: Any, statements: list[str], is_simple: bool) -> list[Any]:
    """Of statements that are sent together: each one's state of error, or its first value, or its tag."""
    link.nonblocking = 0
    if is_simple:
        link.send_query("; ".join(statements).encode())
        got = list(iter(link.get_result, None))
    else:
        link.enter_pipeline_mode()
        for statement in statements:
            link.send_query_params(statement.encode(), [])
        link.pipeline_sync()
        each = filter(None, (link.get_result() for _ in itertools.count()))
        got = list(
            itertools.takewhile(
                lambda it: it.status != pq.ExecStatus.PIPELINE_SYNC, each
            )
        )
        link.exit_pipeline_mode()
    return [
        it.error_field(pq.DiagnosticField.SQLSTATE)
        or ((it.fformat(0), it.get_value(0, 0)) if it.ntuples else it.command_status)
        for it in got
    ]


@pytest.mark.parametrize("options", ["", "-c default_transaction_read_only=on"])
def test_random_dialogues_go_as_in_postgres(
    cluster: Cluster, farm: str, postgres: str, options: str
) -> None:
    addresses, draw, refused = [uri(cluster, farm), postgres], random.Random(16), 0
    for address in addresses:
        with psycopg.connect(address, autocommit=True) as link:
            link.execute("CREATE TABLE IF NOT EXISTS asset (id text PRIMARY KEY)")
    for _ in range(150):
        links, said = [psycopg.connect(it, options=options) for it in addresses], []
        has_changed = False
        for _ in range(8):
            message = draw.choices(STATEMENTS, k=draw.randint(1, 3))
            said.append((message, draw.random() < 0.6))
            ours, theirs = (results(link.pgconn, *said[-1]) for link in links)
            has_changed |= b"DELETE 0" in ours
            refused += b"25006" in ours
            if has_changed and b"0A000" in ours:
                # Each change commits by itself, which a rollback says.
                at = ours.index(b"0A000")
                assert theirs[: at + 1] == [*ours[:at], b"ROLLBACK"], said
                break
            assert ours == theirs, said
            assert len({link.pgconn.transaction_status for link in links}) == 1, said
        for link in links:
            link.close()
    assert refused > 10


@pytest.mark.parametrize("kind", ["", "BINARY"])
@pytest.mark.parametrize("is_simple", [False, True])
def test_a_cursor_has_the_formats_that_it_has_in_postgres(
    cluster: Cluster, farm: str, postgres: str, kind: str, is_simple: bool
) -> None:
    sent = ["BEGIN", f"DECLARE c {kind} CURSOR FOR SELECT 7::int", "FETCH 1 FROM c"]
    with (
        psycopg.connect(uri(cluster, farm)) as ours,
        psycopg.connect(postgres) as theirs,
    ):
        assert results(ours.pgconn, sent, is_simple) == results(
            theirs.pgconn, sent, is_simple
        )


def test_each_statement_has_its_own_time(cluster: Cluster, farm: str) -> None:
    with psycopg.connect(uri(cluster, farm), autocommit=True) as link:
        with pytest.raises(psycopg.errors.QueryCanceled, match="timeout"):
            link.execute(f"SET LOCAL statement_timeout = 50; {ENDLESS}")
        link.execute("SET statement_timeout = '3s'")
        for doublings in itertools.count():
            began = time.monotonic()
            link.execute("SELECT count(*) FROM range(1000000);" * (20 << doublings))
            if time.monotonic() > began + 3:
                break


@pytest.mark.parametrize("queued", [0, 600])
def test_no_change_outlives_its_client(
    cluster: Cluster, farm: str, queued: int
) -> None:
    """So many statements behind the first are more than the node reads ahead."""
    first = f"INSERT INTO task {ENDLESS}"
    texts = [first] + [f"INSERT INTO task VALUES ({n:40})" for n in range(queued)]

    def wait_until_running(count: int) -> None:
        deadline, listing = time.monotonic() + 30, "SELECT * FROM system.queries"
        while sum(first in row for row in other.execute(listing)) != count:
            assert time.monotonic() < deadline
            time.sleep(0.02)

    with psycopg.connect(uri(cluster, farm), autocommit=True) as other:
        other.execute("CREATE TABLE task (id bigint PRIMARY KEY)")
        link = psycopg.connect(uri(cluster, farm))
        with socket.fromfd(link.fileno(), socket.AF_INET, socket.SOCK_STREAM) as raw:
            for text in texts:
                raw.sendall(
                    b"Q%b%b\0" % (struct.pack("!i", len(text) + 5), text.encode())
                )
            wait_until_running(1)
            raw.shutdown(socket.SHUT_RDWR)
        link.close()
        wait_until_running(0)
        assert other.execute("SELECT * FROM task").fetchall() == []


@pytest.mark.parametrize("name", ["TimeZone", "timezone"])
def test_a_zone_that_is_asked_for_is_refused(
    cluster: Cluster, farm: str, name: str
) -> None:
    with pytest.raises(psycopg.OperationalError, match="Europe/Oslo"):
        psycopg.connect(uri(cluster, farm), options=f"-c {name}=Europe/Oslo")
    with pytest.raises(asyncpg.FeatureNotSupportedError, match="Europe/Oslo"):
        asyncio.run(
            asyncpg.connect(uri(cluster, farm), server_settings={name: "Europe/Oslo"})
        )
