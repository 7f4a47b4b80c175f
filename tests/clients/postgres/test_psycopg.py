"""psycopg: values of each type in both formats, transactions, cursors and cancelling."""

import math
import random
import threading
import time
from collections.abc import Iterator
from datetime import date, datetime, timedelta
from datetime import time as clock
from decimal import Decimal
from typing import Any

import psycopg
import pytest
from addresses import uri
from local_cluster import Cluster
from psycopg import errors

ENDLESS = "SELECT max(a.value * b.value % 7) FROM range(1000000) a, range(1000000) b"
VALUES = [
    True, -7, 2**63 - 1, 0.1, -1e300, math.inf, "it's \\' \"ø\"", "", b"\x00\xff", date(1969, 12, 31), clock(1, 2, 3, 450_000),
    datetime.fromisoformat("1969-12-31 23:59:59.000001"), datetime.fromisoformat("2025-03-01 12:00+05:30"),
    timedelta(days=-3, seconds=5, microseconds=7), Decimal("-12345678901234567890.01230"), Decimal("0.00000000123456789012"),
    [1, None, 3], [0.5], None,
]  # fmt: skip


@pytest.fixture
def connection(cluster: Cluster, farm: str) -> Iterator[Any]:
    with psycopg.connect(uri(cluster, farm), autocommit=True) as opened:
        yield opened


def wait_for_endless(cluster: Cluster, db: str, count: int) -> None:
    deadline = time.monotonic() + 30
    with psycopg.connect(uri(cluster, db), autocommit=True) as other:
        while (
            sum(ENDLESS in row for row in other.execute("SELECT * FROM system.queries"))
            != count
        ):
            assert time.monotonic() < deadline
            time.sleep(0.02)


@pytest.mark.parametrize("placeholder", ["%t", "%b"])
@pytest.mark.parametrize("binary", [False, True])
def test_a_value_comes_back_as_it_was(
    connection: Any, placeholder: str, binary: bool
) -> None:
    draw = random.Random(1)
    decimals = [
        Decimal(draw.randrange(-(10**27), 10**27)).scaleb(-places)
        for places in range(30)
    ]
    for value in VALUES + decimals:
        assert connection.execute(
            f"SELECT {placeholder}", [value], binary=binary
        ).fetchone() == (value,)


@pytest.mark.parametrize("binary", [False, True])
def test_values_that_postgres_has_no_type_for(
    cluster: Cluster, farm: str, connection: Any, binary: bool
) -> None:
    cluster.write(farm, f"odd u={2**64 - 1}u -1")
    query = """SELECT u, time, tz(time, 'Asia/Kolkata'), ['a b', NULL, 'null', '"\\'], {'a': 1} FROM odd"""
    before = "1969-12-31 23:59:59.999999"
    assert connection.execute(query, binary=binary).fetchone() == (
        2**64 - 1,
        datetime.fromisoformat(before),
        datetime.fromisoformat(f"{before}Z"),
        ["a b", None, "null", '"\\'],
        "{a: 1}",
    )


def test_parameters_pick_rows(connection: Any) -> None:
    query = "SELECT kw FROM turbine WHERE id = ANY(%s) AND time >= %s AND kw < %s ORDER BY kw LIMIT %s"
    since = datetime.fromisoformat("2025-03-01 01:00:30+01:00")
    for values in [
        [["WT2", 'a,"b'], since, 300, 2],
        ["{WT2}", str(since), "1000", "2"],
    ]:
        assert connection.execute(query, values).fetchall() == [(201,), (202,)]
    assert connection.execute(query, [[], since, 300, 2]).fetchall() == []


def test_a_prepared_statement_shows_new_columns(
    cluster: Cluster, farm: str, connection: Any
) -> None:
    assert (
        len(connection.execute("SELECT * FROM turbine", prepare=True).fetchone()) == 6
    )
    cluster.write(farm, "turbine,id=WT1 added=1")
    assert (
        len(connection.execute("SELECT * FROM turbine", prepare=True).fetchone()) == 7
    )


def test_a_failed_transaction_takes_only_its_end(connection: Any) -> None:
    connection.execute("BEGIN; SET application_name = 'mine'; SAVEPOINT a")
    with pytest.raises(errors.UndefinedTable):
        connection.execute("SELECT * FROM missing")
    with pytest.raises(errors.InFailedSqlTransaction):
        connection.execute("SELECT 1")
    connection.execute("ROLLBACK TO a")
    assert connection.info.parameter_status("application_name") == "mine"
    connection.execute("ROLLBACK")
    assert connection.execute("SHOW application_name").fetchone() == ("",)
    with pytest.raises(errors.FeatureNotSupported, match="SERIALIZABLE"):
        connection.execute("BEGIN ISOLATION LEVEL SERIALIZABLE")


def test_a_pipeline_goes_on_after_an_error(connection: Any) -> None:
    with pytest.raises(errors.UndefinedColumn), connection.pipeline():
        connection.execute("SELECT missing FROM turbine")
        connection.execute("SET application_name = 'skipped'")
    assert connection.execute("SHOW application_name").fetchone() == ("",)


@pytest.mark.parametrize("binary", [False, True])
def test_a_cursor_gives_each_row_once(connection: Any, binary: bool) -> None:
    with connection.transaction(), connection.cursor("mine", binary=binary) as cursor:
        cursor.itersize = 7001
        cursor.execute("SELECT value, value + 1 FROM range(%s)", [100_000])
        assert list(cursor) == [(n, n + 1) for n in range(100_000)]


def test_a_result_that_fails_late_never_looks_whole(connection: Any) -> None:
    with pytest.raises(errors.DivisionByZero):
        connection.execute("SELECT 1 / (200000 - value) FROM range(300000)")


def test_a_query_is_listed_and_can_be_cancelled(
    cluster: Cluster, farm: str, connection: Any
) -> None:
    def cancel() -> None:
        wait_for_endless(cluster, farm, 1)
        connection.cancel_safe()

    connection.cancel_safe()
    threading.Thread(target=cancel).start()
    with pytest.raises(errors.QueryCanceled, match="user request"):
        connection.execute(ENDLESS)
    wait_for_endless(cluster, farm, 0)
    connection.execute("SET statement_timeout = '50ms'")
    with pytest.raises(errors.QueryCanceled, match="timeout"):
        connection.execute(ENDLESS)


def test_a_query_ends_when_its_client_leaves(
    cluster: Cluster, farm: str, connection: Any
) -> None:
    connection.pgconn.send_query(ENDLESS.encode())
    wait_for_endless(cluster, farm, 1)
    connection.close()
    wait_for_endless(cluster, farm, 0)
