"""Sends heavy loads to the smallest node, and prints the answers and its peak resident size.

Usage: WINDLASS_BINARY=target/release/windlass python tests/clients/measure_memory.py [NAME...]

Each load gets a node of its own, which the kernel refuses more than CAP_BYTES. Linux only.
"""

from __future__ import annotations

import contextlib
import http.client
import json
import re
import resource
import sys
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import reduce
from pathlib import Path
from urllib.parse import urlencode, urlsplit

from local_cluster import START_NS, Cluster, started
from pyarrow import ArrowException, flight

CAP_BYTES = 4 << 30
DEVICES, SECONDS, FIELDS = 2000, 1000, 10
UNREAD_FOR_S = 8

Send = Callable[[Cluster, str], str]


def get(cluster: Cluster, path: str, query: str, pause_s: float = 0) -> str:
    connection = http.client.HTTPConnection(urlsplit(cluster.url()).netloc, timeout=150)
    body = urlencode({"db": "db", "q": query})
    headers = {"Authorization": f"Bearer {cluster.token}"}
    with contextlib.closing(connection):
        if path == "/query":
            headers["Content-Type"] = "application/x-www-form-urlencoded"
        else:
            body = json.dumps({"db": "db", "q": query})
        try:
            connection.request("POST", path, body, headers)
            response = connection.getresponse()
            time.sleep(pause_s)
            first = response.read(200)
            while not pause_s and response.read(1 << 20):
                pass
        except (OSError, http.client.HTTPException):
            return "broken off"
        refused = response.status == 200 and b'"error"' in first
        return "error" if refused else str(response.status)


def sql(cluster: Cluster, query: str) -> str:
    return get(cluster, "/api/v3/query_sql", query)


def unread(cluster: Cluster, query: str) -> str:
    return get(cluster, "/api/v3/query_sql", query, UNREAD_FOR_S)


def influxql(cluster: Cluster, query: str) -> str:
    return get(cluster, "/query", query)


def over_flight(cluster: Cluster, query: str, pause_s: float = 0) -> str:
    ticket = flight.Ticket(json.dumps({"database": "db", "sql_query": query}))
    header = (b"authorization", f"Bearer {cluster.token}".encode())
    try:
        with flight.connect(cluster.url().replace("http", "grpc")) as client:
            rows = client.do_get(ticket, flight.FlightCallOptions(headers=[header]))
            time.sleep(pause_s)
            for _ in [] if pause_s else rows:
                pass
            rows.cancel()
    except ArrowException as error:
        return type(error).__name__
    return "OK"


def unread_flight(cluster: Cluster, query: str) -> str:
    return over_flight(cluster, query, UNREAD_FOR_S)


def slow_write(cluster: Cluster, lines: str) -> str:
    def with_a_pause() -> Iterator[bytes]:
        yield lines[:-1].encode()
        time.sleep(2)
        yield lines[-1:].encode()

    try:
        return str(cluster.call("POST", "/write?db=db", with_a_pause()).status)
    except (OSError, http.client.HTTPException):
        return "broken off"


def multiplied(first: str, step: str) -> str:
    return reduce(lambda sql, _: f"SELECT {step} AS s FROM ({sql})", range(20), first)


SPAN = "time >= '2025-03-01' AND time < '2025-03-02'"
IDS = ", ".join(f"'{n:012}'" for n in range(45_000))
LINES_OF_200_KIB = "".join(f"w,id=d{n:04} v=1.5 {START_NS}\n" for n in range(5500))
# fmt: off
LOADS: dict[str, tuple[Send, int, str]] = {
    "writers": (slow_write, 3000, LINES_OF_200_KIB),
    "doubling": (sql, 1, multiplied("SELECT id AS s FROM t", "s || s || s || s")),
    "doubling-constant": (sql, 1, multiplied("SELECT 'x' AS s", "concat(s, s, s, s)")),
    "doubling-flight": (over_flight, 8, multiplied("SELECT [f0] AS s FROM t", "array_concat(s, s, s, s)")),
    "long-constant": (sql, 1, f"SELECT {' || '.join(['s'] * 900)} FROM (SELECT repeat('x', 1000000) s)"),
    "aliases": (sql, 1, f"SELECT '{'x' * 400_000}' AS s FROM t GROUP BY {', '.join(['s'] * 2000)}"),
    "medians": (sql, 8, "SELECT id, median(f0), median(f1) FROM t GROUP BY id"),
    "groups": (sql, 16, "SELECT id, date_bin(interval '2s', time), avg(f0), max(f1) FROM t GROUP BY 1, 2"),
    "unread": (unread, 64, "SELECT * FROM t"),
    "unread-many": (unread, 400, "SELECT * FROM t"),
    "unread-flight": (unread_flight, 64, "SELECT * FROM t"),
    "exports": (over_flight, 16, "SELECT * FROM t"),
    "sorts": (sql, 16, "SELECT * FROM t ORDER BY f0"),
    "joins": (sql, 8, "SELECT count(*) FROM t a JOIN t b ON a.time = b.time AND a.f0 < b.f1"),
    "wide-join": (sql, 8, "SELECT s, f0 FROM t CROSS JOIN (SELECT repeat(max(id), 100000) s FROM t)"),
    "windows": (sql, 8, "SELECT array_agg(id) OVER (ORDER BY time) FROM t"),
    "array_agg": (sql, 8, "SELECT array_agg(id), string_agg(id, ','), count(DISTINCT f0) FROM t"),
    "regexes": (sql, 8, "SELECT count(*) FROM t WHERE id ~ ('\\w{100}' || f0)"),
    "series": (sql, 8, "SELECT unnest(generate_series(1, 1000000000))"),
    "recursion": (sql, 8, "WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n FROM r, range(2)) SELECT count(*) FROM r"),
    "in-lists": (sql, 64, f"SELECT count(*) FROM t WHERE upper(id) IN ({IDS})"),
    "gaps": (sql, 8, f"SELECT id, date_bin_gapfill(interval '100ms', time), locf(avg(f0)) FROM t WHERE {SPAN} GROUP BY 1, 2 ORDER BY 3"),
    "influxql-rows": (influxql, 32, "SELECT * FROM t LIMIT 100000"),
    "influxql-gaps": (influxql, 16, f"SELECT mean(*) FROM t WHERE {SPAN} GROUP BY time(1s), * fill(0)"),
    "influxql-regexes": (influxql, 32, "SELECT f0 FROM t WHERE " + " OR ".join([r"id =~ /\w{10}/"] * 200)),
}
# fmt: on


def preload(cluster: Cluster) -> None:
    fields = [
        ",".join(f"f{f}={(n * 7919 + f * 104729) % 10007 / 10}" for f in range(FIELDS))
        for n in range(1009)
    ]
    for start in range(0, SECONDS, 10):
        lines = "".join(
            f"t,id=d{device} {fields[(device * 31 + second) % 1009]} {START_NS + second * 10**9}\n"
            for second in range(start, start + 10)
            for device in range(DEVICES)
        )
        while cluster.call("POST", "/write?db=db", lines.encode()).status != 204:
            time.sleep(0.1)


def measure(send: Send, clients: int, query: str) -> str:
    with started("--memory", "320MiB", "--query-timeout", "30s", nodes=1) as cluster:
        pid = cluster.nodes[0]["pid"]
        resource.prlimit(pid, resource.RLIMIT_DATA, (CAP_BYTES, CAP_BYTES))
        preload(cluster)
        Path(f"/proc/{pid}/clear_refs").write_text("5")
        with ThreadPoolExecutor(clients) as pool:
            answers = Counter(pool.map(lambda _: send(cluster, query), range(clients)))
        if sql(cluster, "SELECT 1") == "broken off":
            return f"the node died: {dict(answers)}"
        peak = re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())
        assert peak
        return f"{int(peak[1]) >> 10} MiB {dict(answers)}"


if __name__ == "__main__":
    for name in sys.argv[1:] or LOADS:
        print(f"{name:18} {measure(*LOADS[name])}", flush=True)
