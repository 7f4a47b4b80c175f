"""InfluxDB's client libraries, with their default settings."""
# mypy: allow-untyped-calls, disable-error-code="attr-defined"

import json
import os
import subprocess
from pathlib import Path
from urllib.parse import urlsplit

import influxdb
import influxdb_client
import pandas as pd
import pytest
from influxdb_client_3 import InfluxDBClient3, Point
from local_cluster import START_NS, Cluster


def client3(cluster: Cluster, db: str, token: str | None = None) -> InfluxDBClient3:
    return InfluxDBClient3(cluster.url(), database=db, token=token or cluster.token)


def test_influxdb3_python_round_trip_to_pandas(cluster: Cluster, db: str) -> None:
    times = pd.date_range("2025-03-01", periods=3, freq="500ms", unit="ns")
    sent = pd.DataFrame({"id": ["a", "b", "c"], "kw": [1.5, 2.0, -3.0]}, index=times)
    with client3(cluster, db) as writer, client3(cluster, db) as reader:
        writer.write(
            sent, data_frame_measurement_name="t", data_frame_tag_columns=["id"]
        )
        writer.write(Point("t").tag("id", "a").field("ok", True).time(START_NS))
        got = reader.query("SELECT * FROM t ORDER BY time", mode="pandas")
        assert reader.get_server_version()
    assert list(got.columns) == ["id", "kw", "ok", "time"]
    assert list(got["id"]) == list(sent["id"]) and list(got["kw"]) == list(sent["kw"])
    assert list(got["time"]) == list(times)
    assert got["ok"][0] and got["ok"][1:].isna().all()


def test_influxdb3_python_parameters(cluster: Cluster, farm: str) -> None:
    sql = "SELECT kw FROM turbine WHERE id = $id AND kw > $low ORDER BY time LIMIT $n"
    with client3(cluster, farm) as client:
        rows = client.query(sql, query_parameters={"id": "WT2", "low": 200.5, "n": 2})
        assert rows.to_pydict() == {"kw": [201.0, 202.0]}
        empty = client.query("SELECT id, time FROM turbine WHERE kw < 0")
        assert (empty.num_rows, empty.column_names) == (0, ["id", "time"])


def test_influxdb3_python_errors(cluster: Cluster, farm: str) -> None:
    for db, token, sql, cause in [
        (farm, None, "SELECT Starts FROM turbine", 'write .?"Starts'),
        ("absent", None, "SELECT 1", "database not found"),
        (farm, "wrong", "SELECT 1", "(?i)unauthenticated"),
    ]:
        with (
            client3(cluster, db, token) as client,
            pytest.raises(Exception, match=cause),
        ):
            client.query(sql)


def test_a_scoped_token_reads_only_its_database(cluster: Cluster, farm: str) -> None:
    other = f"{farm}_other"
    cluster.write(other, "secret v=1")
    grant = {"resource_type": "db", "resource_names": [farm], "actions": ["read"]}
    made = cluster.configure(
        "POST", "/api/v3/configure/token", token_name=farm, permissions=[grant]
    )
    token = json.loads(made.body)["token"]
    with client3(cluster, farm, token) as client:
        assert client.query("SELECT * FROM turbine").num_rows == 8
        for query, options in [
            ("SELECT * FROM secret", {"database": other}),
            ("SELECT * FROM information_schema.tables", {"database": other}),
            (f"SELECT * FROM {other}..secret", {"language": "influxql"}),
            (f"SHOW MEASUREMENTS ON {other}", {"language": "influxql"}),
        ]:
            with pytest.raises(Exception, match="(?i)unauthorized|denied"):
                client.query(query, **options)


def test_javascript_client(cluster: Cluster, db: str) -> None:
    given = {"URLS": ",".join(cluster.urls), "TOKEN": cluster.token, "DATABASE": db}
    script = Path(__file__).with_name("client.cjs")
    subprocess.run(["node", script], env=os.environ | given, check=True, timeout=120)


def test_influxdb_client_writes_in_batches(cluster: Cluster, db: str) -> None:
    with influxdb_client.InfluxDBClient(
        cluster.url(), cluster.token, org="any"
    ) as client:
        assert client.ping()
        with client.write_api() as writer:
            for n in range(2500):
                point = influxdb_client.Point("t").field("n", n).time(START_NS + n)
                writer.write(db, record=point)
    totals = cluster.sql(db, "SELECT count(*) AS rows, sum(n) AS sum FROM t").json()
    assert totals == [{"rows": 2500, "sum": sum(range(2500))}]


def test_influxdb_1_client(cluster: Cluster, db: str) -> None:
    url = urlsplit(cluster.url())
    client = influxdb.InfluxDBClient(url.hostname, url.port, "any", cluster.token, db)
    assert client.ping()
    client.create_database(db)
    assert {"name": db} in client.get_list_database()
    minutes = START_NS // (60 * 10**9)
    point = {
        "measurement": "t",
        "tags": {"id": "a b"},
        "fields": {"v": 1},
        "time": minutes,
    }
    assert client.write_points([point], time_precision="m")
    rows = cluster.sql(db, "SELECT * FROM t").json()
    assert rows == [{"id": "a b", "v": 1, "time": "2025-03-01T00:00:00"}]
