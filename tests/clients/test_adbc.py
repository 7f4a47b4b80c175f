"""Flight SQL, through the ADBC driver and flightsql-dbapi."""

from collections.abc import Iterator
from datetime import datetime
from decimal import Decimal
from typing import Any
from urllib.parse import urlsplit

import flightsql
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from adbc_driver_flightsql import DatabaseOptions, dbapi
from local_cluster import Cluster


@pytest.fixture
def connection(cluster: Cluster, farm: str) -> Iterator[Any]:
    options = {
        DatabaseOptions.AUTHORIZATION_HEADER.value: f"Bearer {cluster.token}",
        f"{DatabaseOptions.RPC_CALL_HEADER_PREFIX.value}database": farm,
    }
    uri = cluster.url().replace("http://", "grpc://")
    with dbapi.connect(uri, db_kwargs=options, autocommit=True) as opened:
        yield opened


def test_query(connection: Any) -> None:
    with connection.cursor() as cursor:
        cursor.execute(
            "SELECT id, max(kw) AS peak FROM turbine GROUP BY id ORDER BY id"
        )
        assert cursor.fetchall() == [("WT1", 103.0), ("WT2", 203.0)]
        cursor.execute("SELECT * FROM turbine")
        assert cursor.fetch_arrow_table().shape == (8, 6)
        with pytest.raises(dbapi.ProgrammingError, match="table 'absent' not found"):
            cursor.execute("SELECT * FROM absent")


@pytest.mark.parametrize(
    ("number", "kind"),
    [
        ("1e19", pa.decimal128(38, 18)),
        ("1e20", pa.decimal128(38, 10)),
        ("-9e27", pa.decimal128(38, 10)),
        ("1e28", pa.decimal256(76, 38)),
        ("1e-20", pa.decimal256(76, 38)),
    ],
)
def test_a_numeric_is_sent_in_a_type_that_holds_it(
    cluster: Cluster, farm: str, connection: Any, number: str, kind: Any
) -> None:
    sql = f"SELECT x::numeric AS x FROM (VALUES ('{number}'), ('0.5')) v (x)"
    with connection.cursor() as cursor:
        cursor.execute(sql)
        sent = cursor.fetch_arrow_table()
    saved = pq.read_table(pa.BufferReader(cluster.sql(farm, sql, "parquet").body))
    for column in (sent["x"], saved["x"]):
        assert column.type == kind
        assert column.to_pylist() == [Decimal(number), Decimal("0.5")]


@pytest.mark.parametrize("marks", [("$1", "$2", "$3"), ("?", "?", "?")])
def test_bound_parameters(connection: Any, marks: tuple[str, ...]) -> None:
    sql = "SELECT kw FROM turbine WHERE id = {} AND kw > {} AND time < {} ORDER BY kw"
    end = datetime.fromisoformat("2025-03-01T00:01:30")
    with connection.cursor() as cursor:
        for device, expected in [("WT1", [101, 102]), ("WT2", [200, 201, 202])]:
            cursor.execute(sql.format(*marks), (device, 100.5, end))
            assert [kw for (kw,) in cursor.fetchall()] == expected


def test_a_batch_without_rows_runs_nothing(connection: Any) -> None:
    add, none = (
        "UPDATE asset SET n = n + ?",
        pa.record_batch({"n": pa.array([], pa.int64())}),
    )
    with connection.cursor() as cursor:
        cursor.execute("CREATE TABLE asset (id INT PRIMARY KEY, n BIGINT)").fetchall()
        cursor.execute("INSERT INTO asset VALUES (1, 0)").fetchall()
        for _ in range(2):
            cursor.execute(add, (5,)).fetchall()
        with pytest.raises(dbapi.ProgrammingError, match="one row"):
            cursor.execute(add, none).fetchall()
        cursor.executemany(add, pa.table(none))
        assert cursor.execute("SELECT n FROM asset").fetchall() == [(10,)]
        with pytest.raises(dbapi.ProgrammingError, match="number all"):
            cursor.execute("SELECT ?2, ?", (1, 2))


def test_metadata(connection: Any) -> None:
    assert connection.adbc_get_info()["vendor_name"] == "Windlass"
    assert connection.adbc_get_table_types() == ["TABLE"]
    columns = connection.adbc_get_table_schema("turbine").names
    assert columns == ["Starts", "brake", "id", "kw", "state", "time"]
    [catalog] = connection.adbc_get_objects().read_all().to_pylist()
    [schema] = catalog["catalog_db_schemas"]
    assert [table["table_name"] for table in schema["db_schema_tables"]] == ["turbine"]
    with connection.cursor() as cursor:
        assert cursor.adbc_execute_schema("SELECT kw FROM turbine").names == ["kw"]


def test_flightsql_dbapi_binds_parameters(cluster: Cluster, farm: str) -> None:
    """It sends each value as a union, and does not take the new handle that binding returns."""
    address = urlsplit(cluster.url())
    client = flightsql.FlightSQLClient(
        host=address.hostname,
        port=address.port,
        insecure=True,
        token=cluster.token,
        metadata={"database": farm},
    )
    cursor = flightsql.connect(client).cursor()
    query = "SELECT max(kw) FROM turbine WHERE id = ? AND kw < ? AND brake = ?"
    assert cursor.execute(query, ("WT1", 102.5, False)).fetchall() == [[102.0]]
    assert cursor.execute(query, ("WT2", 202, False)).fetchall() == [[201.0]]
