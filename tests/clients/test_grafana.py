"""The calls and the SQL that Grafana's InfluxDB source sends. Grafana itself is not run."""

from datetime import datetime
from typing import Any

import pyarrow as pa
import pytest
from local_cluster import Cluster
from pyarrow import flight

STATEMENT = b"type.googleapis.com/arrow.flight.protocol.sql.CommandStatementQuery"
# What the macros expand to.
TIME_FILTER = "time >= '2025-03-01T00:00:00Z' AND time <= '2025-03-01T00:01:00Z'"
TIME_FROM = "cast('2025-03-01T00:00:00Z' as timestamp)"
TIME_TO = "cast('2025-03-01T00:01:00Z' as timestamp)"
DATE_BIN = "date_bin(interval '{} second', time, timestamp '1970-01-01T00:00:00Z')"
TIME_GROUP = ", ".join(
    f"datepart('{u}', time)" for u in ("hour", "day", "month", "year")
)


def protobuf_field(number: int, value: bytes) -> bytes:
    length, header = len(value), bytearray([number << 3 | 2])
    while length >= 0x80:
        header.append(length & 0x7F | 0x80)
        length >>= 7
    return bytes([*header, length]) + value


def ask(cluster: Cluster, db: str, sql: str) -> Any:
    """GetFlightInfo and then DoGet, with no handshake. Each goes to a different node."""
    headers = [
        (b"database", db.encode()),
        (b"authorization", f"Bearer {cluster.token}".encode()),
    ]
    options = flight.FlightCallOptions(headers=headers)
    command = protobuf_field(1, STATEMENT) + protobuf_field(
        2, protobuf_field(1, sql.encode())
    )
    with flight.connect(cluster.url().replace("http", "grpc")) as client:
        info = client.get_flight_info(
            flight.FlightDescriptor.for_command(command), options
        )
    [endpoint] = info.endpoints
    with flight.connect(cluster.url().replace("http", "grpc")) as client:
        return client.do_get(endpoint.ticket, options).read_all()


def test_health_check_and_editor(cluster: Cluster, farm: str) -> None:
    assert ask(cluster, farm, "select 1").column(0).to_pylist() == [1]
    tables = "SELECT table_name FROM information_schema.tables WHERE table_schema = 'iox' ORDER BY table_name"
    assert ask(cluster, farm, tables).to_pydict() == {"table_name": ["turbine"]}
    columns = (
        "SELECT column_name, data_type FROM information_schema.columns "
        "WHERE table_schema = 'iox' AND table_name = 'turbine' ORDER BY column_name"
    )
    assert dict(
        zip(*ask(cluster, farm, columns).to_pydict().values(), strict=True)
    ) == {
        "Starts": "Int64",
        "brake": "Boolean",
        "id": "Dictionary(Int32, Utf8)",
        "kw": "Float64",
        "state": "Utf8",
        "time": "Timestamp(ns)",
    }


@pytest.mark.parametrize(
    "during", [TIME_FILTER, f'"time" >= {TIME_FROM} AND "time" <= {TIME_TO}']
)
def test_panel(cluster: Cluster, farm: str, during: str) -> None:
    sql = f'SELECT {DATE_BIN.format(60)} AS time, id, avg("kw") AS kw FROM "turbine" WHERE {during} GROUP BY 1, id ORDER BY 1, id'
    table = ask(cluster, farm, sql)
    assert table.schema.types == [pa.timestamp("ns"), pa.string(), pa.float64()]
    assert table["kw"].to_pylist() == [100.5, 200.5, 102.0, 202.0]
    assert table["time"][2].as_py() == datetime.fromisoformat("2025-03-01T00:01:00")


def test_time_group_and_variables(cluster: Cluster, farm: str) -> None:
    sql = f"SELECT {TIME_GROUP}, count(*) FROM turbine WHERE {TIME_FILTER} GROUP BY {TIME_GROUP}"
    assert [column[0].as_py() for column in ask(cluster, farm, sql).columns] == [
        0,
        1,
        3,
        2025,
        6,
    ]
    labels = ask(
        cluster,
        farm,
        "SELECT DISTINCT lower(id) || CAST(brake AS varchar) FROM turbine",
    )
    assert labels.schema.types == [pa.string()] and labels.num_rows == 2


def test_zooming_in_too_far_is_explained(cluster: Cluster, farm: str) -> None:
    with pytest.raises(pa.ArrowInvalid, match="greater than zero"):
        ask(
            cluster,
            farm,
            f"SELECT {DATE_BIN.format(0)}, avg(kw) FROM turbine GROUP BY 1",
        )
