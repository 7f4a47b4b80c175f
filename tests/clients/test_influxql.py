"""InfluxQL, as Grafana's editor and panels send it to /query. Grafana itself is not run."""

from typing import Any
from urllib.parse import urlencode, urlsplit

import influxdb
import pytest
from influxdb_client_3 import InfluxDBClient3
from local_cluster import START_NS, Cluster

# mypy: allow-untyped-calls

START_MS = START_NS // 10**6
DURING = f"time >= {START_MS}ms and time <= {START_MS + 239_999}ms"
# Host b has no region, and nobody reports in the third minute.
LINES = [
    ("cpu,host=a,region=n load=1,bytes=10i", 0),
    ("cpu,host=a,region=n load=3,bytes=40i", 30),
    ("cpu,host=a,region=n load=4,bytes=100i", 60),
    ("cpu,host=a,region=n load=10,bytes=70i", 180),
    ('cpu,host=b load=7,note="it\'s"', 90),
    ("mem,host=c free=5i", 0),
]


@pytest.fixture(scope="module")
def hosts(cluster: Cluster) -> str:
    cluster.write(
        "hosts", "\n".join(f"{line} {START_NS + s * 10**9}" for line, s in LINES)
    )
    return "hosts"


def ask(cluster: Cluster, query: str, epoch: str = "ms") -> list[Any]:
    form = {"Content-Type": "application/x-www-form-urlencoded"}
    body = urlencode({"q": query}).encode()
    reply = cluster.call("POST", f"/query?db=hosts&epoch={epoch}", body, form)
    return list(reply.json()["results"])


def values(cluster: Cluster, query: str) -> list[list[Any]]:
    """The rows of every series, each after its tags, with times in seconds from the start."""
    [result] = ask(cluster, query, "s")
    assert "error" not in result, result
    rows = []
    for series in result.get("series", []):
        shift = START_MS // 1000 if series["columns"][0] == "time" else None
        for first, *rest in series["values"]:
            rows.append(
                [
                    *series.get("tags", {}).values(),
                    first - shift if shift else first,
                    *rest,
                ]
            )
    return rows


CASES: list[tuple[str, list[list[Any]]]] = [
    ("SHOW measurements", [["cpu"], ["mem"]]),
    ("SHOW MEASUREMENTS WITH MEASUREMENT =~ /(?i)ME/ LIMIT 100", [["mem"]]),
    ("SHOW MEASUREMENTS WHERE \"host\"::tag = 'a' LIMIT 100", [["cpu"]]),
    ('SHOW RETENTION POLICIES on "hosts"', [["autogen", "0s", "168h0m0s", 1, True]]),
    ('SHOW FIELD KEYS FROM "autogen"."cpu"', [["bytes", "integer"], ["load", "float"], ["note", "string"]]),
    ("SHOW TAG KEYS", [["host"], ["region"], ["host"]]),
    ("SHOW TAG KEYS FROM \"cpu\" WHERE host = 'b'", [["host"]]),
    ('SHOW TAG VALUES WITH KEY = "host"', [["host", "a"], ["host", "b"], ["host", "c"]]),
    (f'SHOW TAG VALUES FROM /^cpu$/ WITH KEY IN ("host", region) WHERE "region"::tag =~ /^n$/ AND {DURING}', [["host", "a"], ["region", "n"]]),
    ("SELECT * FROM cpu WHERE region != 'n'", [[90, None, "b", 7, "it's", None]]),
    ("SELECT bytes, absent FROM cpu WHERE load > 3 OR nothing = 'x' ORDER BY time DESC LIMIT 1", [[180, 70, None]]),
    ("SELECT load FROM cpu WHERE note = 'it\\'s' AND region =~ /.*/ AND time > '2025-03-01T00:00:00Z' + 1m", [[90, 7]]),
    ("SELECT load FROM cpu GROUP BY * ORDER BY time DESC LIMIT 1", [["b", "", 90, 7], ["a", "n", 180, 10]]),
    ("SELECT load FROM cpu GROUP BY host LIMIT 1 OFFSET 1 SLIMIT 1", [["a", 30, 3]]),
    ("SELECT load FROM absent", []),
    ("SELECT mean(load) FROM cpu WHERE host = 'nobody'", []),
    ("SELECT last(load) FROM cpu GROUP BY host", [["a", 180, 10], ["b", 90, 7]]),
    (f"SELECT count(*), spread(load), median(bytes) FROM cpu WHERE {DURING}", [[0, 4, 5, 1, 9, 55]]),
    (f"SELECT percentile(load, 50), count(distinct(host)), max(bytes) / 8 FROM cpu WHERE {DURING}", [[0, 4, 2, 12.5]]),
    (f"SELECT distinct(free) FROM mem WHERE {DURING}", [[0, 5]]),
    (f"SELECT sum(load) FROM cpu WHERE {DURING} GROUP BY time(2m, 1m)", [[-60, 4], [60, 11], [180, 10]]),
    ("SELECT derivative(bytes, 10s) FROM cpu", [[30, 10], [60, 20], [180, -2.5]]),
]  # fmt: skip
# What host a's four minutes hold, where ... marks a bucket that is left out.
PANELS: list[tuple[str, str, list[Any]]] = [
    ('mean("load")', "null", [2, 4, None, 10]),
    ('count("load")', "null", [2, 1, 0, 1]),
    ('mean("load")', "none", [2, 4, ..., 10]),
    ('mean("load")  * 2', "0", [4, 8, 0, 20]),
    ('first("load")', "previous", [1, 4, 4, 10]),
    ('max("load")', "linear", [3, 4, 7, 10]),
    ('derivative(mean("load"), 1m)', "null", [..., 2, ..., 3]),
    ('non_negative_derivative(max("bytes"), 1s)', "null", [..., 1, ..., ...]),
    ('difference(last("bytes"))', "none", [..., 60, ..., -30]),
    ('moving_average(mean("load"), 2)', "null", [..., 3, ..., 7]),
    ('cumulative_sum(difference(sum("load")))', "0", [4, 4, 0, 10]),
]


@pytest.mark.parametrize(("query", "expected"), CASES)
def test_statement(cluster: Cluster, hosts: str, query: str, expected: Any) -> None:
    assert values(cluster, query) == expected


@pytest.mark.parametrize(("select", "fill", "buckets"), PANELS)
def test_panel(
    cluster: Cluster, hosts: str, select: str, fill: str, buckets: list[Any]
) -> None:
    query = (
        f'SELECT {select} FROM "cpu" WHERE ("host"::tag =~ /^(a|x)$/) AND {DURING} '
        f'GROUP BY time(1m), "host"::tag fill({fill}) ORDER BY time ASC'
    )
    expected = [
        ["a", 60 * n, value] for n, value in enumerate(buckets) if value is not ...
    ]
    assert values(cluster, query) == expected


def test_the_form_of_an_answer(cluster: Cluster, hosts: str) -> None:
    query = (
        f"SELECT max(free), max(free) FROM mem WHERE {DURING} GROUP BY time(1d), host tz('Europe/Oslo');"
        'SELECT free AS "a b" FROM mem; SELECT holt_winters(free) FROM mem; SELECT free FROM mem'
    )
    local, raw, failed = ask(cluster, query, epoch="")
    columns, rows = ["time", "max", "max_1"], [["2025-03-01T00:00:00+01:00", 5, 5]]
    series = {"name": "mem", "tags": {"host": "c"}, "columns": columns, "values": rows}
    assert local == {"statement_id": 0, "series": [series]}
    series = {
        "name": "mem",
        "columns": ["time", "a b"],
        "values": [["2025-03-01T00:00:00Z", 5]],
    }
    assert raw == {"statement_id": 1, "series": [series]}
    assert failed["statement_id"] == 2 and "holt_winters" in failed["error"]


@pytest.mark.parametrize(
    "query", ["SELECT FROM cpu", "DELETE FROM cpu", f"SELECT {'(' * 5000}", "SELECT 'a"]
)
def test_bad_syntax(cluster: Cluster, hosts: str, query: str) -> None:
    assert (
        cluster.call("GET", f"/query?{urlencode({'db': hosts, 'q': query})}").status
        == 400
    )


def test_client_libraries(cluster: Cluster, hosts: str) -> None:
    url, query = urlsplit(cluster.url()), "SELECT load FROM cpu WHERE host = $host"
    old = influxdb.InfluxDBClient(url.hostname, url.port, "any", cluster.token, hosts)
    points = old.query(query, bind_params={"host": "b"}).get_points("cpu")
    assert list(points) == [{"time": "2025-03-01T00:01:30Z", "load": 7}]
    with InfluxDBClient3(cluster.url(), database=hosts, token=cluster.token) as new:
        table = new.query(query, language="influxql", query_parameters={"host": "b"})
        assert table.column_names == ["iox::measurement", "time", "load"]
        assert table["load"].to_pylist() == [7]
        assert new.query("SELECT * FROM /.*/", language="influxql").num_rows == len(
            LINES
        )
