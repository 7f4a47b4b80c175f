"""What scripts see over HTTP and Flight: formats, system tables and cancellation."""

import contextlib
import http.client
import io
import json
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlencode, urlsplit

import pandas as pd
import pytest
from local_cluster import TIMEOUT_S, Cluster
from pyarrow import flight

GIVE_UP_S = 10
ENDLESS = "SELECT {} FROM range(1000000000000000)"
READERS: dict[str, Callable[[io.BytesIO], pd.DataFrame]] = {
    "json": pd.read_json,
    "jsonl": lambda body: pd.read_json(body, lines=True),
    "csv": pd.read_csv,
    "parquet": pd.read_parquet,
}


@pytest.mark.parametrize("format", READERS)
def test_pandas_reads_each_format(cluster: Cluster, farm: str, format: str) -> None:
    reply = cluster.sql(farm, "SELECT id, kw, value FROM turbine, range(20000)", format)
    frame = READERS[format](io.BytesIO(reply.body))
    assert frame.shape == (160_000, 3) and frame["kw"].sum() == 1212 * 20_000


def test_system_tables(cluster: Cluster, farm: str) -> None:
    urls = cluster.sql(farm, "SELECT url FROM system.nodes").json()
    assert sorted(row["url"] for row in urls) == sorted(cluster.urls)
    owned = "SELECT count(*) > 0 AS ok FROM system.shards s JOIN system.nodes n ON s.owner = n.name"
    assert cluster.sql(farm, owned).json() == [{"ok": True}]
    cluster.on_every_node("/api/node/flush")
    segments = (
        "SELECT min(min_time) AS first, sum(bytes) > 0 AS ok FROM system.segments"
    )
    assert cluster.sql(farm, segments).json() == [
        {"first": "2025-03-01T00:00:00", "ok": True}
    ]


def test_information_schema_follows_changes(cluster: Cluster, farm: str) -> None:
    table = {"db": farm, "table": "turbine"}
    cluster.configure(
        "PUT", "/api/v3/configure/description", **table, description="SCADA"
    )
    cluster.configure(
        "PUT", "/api/v3/configure/description", **table, column="kw", unit="kW"
    )
    cluster.configure(
        "PUT", "/api/v3/configure/table", **table, retention_period="36500d"
    )
    cluster.configure(
        "PUT", "/api/v3/configure/field", **table, field="kw", new_name="power"
    )
    cluster.configure(
        "DELETE", f"/api/v3/configure/field?db={farm}&table=turbine&field=state"
    )
    tables = "SELECT description, retention_seconds FROM information_schema.tables WHERE table_schema = 'iox'"
    assert cluster.sql(farm, tables).json() == [
        {"description": "SCADA", "retention_seconds": 36500 * 86400}
    ]
    units = {
        row["column_name"]: row.get("unit")
        for row in cluster.sql(farm, "DESCRIBE turbine").json()
    }
    assert units == {
        "Starts": None,
        "brake": None,
        "id": None,
        "power": "kW",
        "time": None,
    }
    assert cluster.sql(farm, "SELECT max(power) AS peak FROM turbine").json() == [
        {"peak": 203}
    ]


def wait_until_running(cluster: Cluster, db: str, url: str, count: int) -> None:
    """Waits until a node runs `count` queries besides the one that asks."""
    parameters = urlencode({"db": db, "q": "SELECT id FROM system.queries"})
    target, deadline = f"/api/v3/query_sql?{parameters}", time.monotonic() + TIMEOUT_S
    while len(cluster.call("GET", target, url=url).json()) != count + 1:
        assert time.monotonic() < deadline
        time.sleep(0.02)


@pytest.mark.parametrize("select", ["sum(value % 7)", "value"])
def test_a_disconnect_cancels_the_query(
    cluster: Cluster, farm: str, select: str
) -> None:
    url, sql, bearer = cluster.url(), ENDLESS.format(select), f"Bearer {cluster.token}"
    with contextlib.closing(
        http.client.HTTPConnection(urlsplit(url).netloc)
    ) as connection:
        body = json.dumps({"db": farm, "q": sql})
        connection.request("POST", "/api/v3/query_sql", body, {"Authorization": bearer})
        wait_until_running(cluster, farm, url, 1)
    wait_until_running(cluster, farm, url, 0)

    ticket = flight.Ticket(json.dumps({"database": farm, "sql_query": sql}))
    # DoGet does not return before the first rows, so a query without any is given up by its time-out.
    headers = [(b"authorization", bearer.encode())]
    options = flight.FlightCallOptions(headers=headers, timeout=GIVE_UP_S)
    with (
        flight.connect(url.replace("http", "grpc")) as client,
        ThreadPoolExecutor() as threads,
    ):
        call = threads.submit(client.do_get, ticket, options)
        wait_until_running(cluster, farm, url, 1)
        with contextlib.suppress(
            flight.FlightTimedOutError, flight.FlightCancelledError
        ):
            call.result().cancel()
        wait_until_running(cluster, farm, url, 0)
