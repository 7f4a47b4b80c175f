"""Times small and large results through each query interface, on a cluster of its own.

    WINDLASS_BINARY=target/release/windlass python tests/clients/time_interfaces.py

Times are the client's, from sending a query to having read its last byte.
"""

from __future__ import annotations

import http.client
import json
import random
import re
import socket
import statistics
import time
from collections.abc import Callable
from pathlib import Path
from urllib.parse import urlencode, urlsplit

from adbc_driver_flightsql import dbapi
from local_cluster import START_NS, Cluster, started
from pyarrow import flight

DB = "timing"
DEVICES, SAMPLES, FIELDS = 1000, 1000, 10
VALUES = DEVICES * SAMPLES * (FIELDS + 2)
SMALL = "SELECT * FROM t WHERE id = 'd{}' ORDER BY time DESC LIMIT 1"
LARGE = "SELECT * FROM t"
SMALL_REPEATS, LARGE_REPEATS = 500, 5

Ask = Callable[[str], None]


def load(cluster: Cluster) -> None:
    draw = random.Random(1).randrange
    for first in range(0, SAMPLES, 10):
        lines = (
            f"t,id=d{device} {','.join(f'f{n}={draw(100_000) / 100}' for n in range(FIELDS))} "
            f"{START_NS + sample * 10**10}"
            for sample in range(first, first + 10)
            for device in range(DEVICES)
        )
        cluster.write(DB, "\n".join(lines))
    cluster.on_every_node("/api/node/flush")
    cluster.on_every_node("/api/node/compact")


def over_http(cluster: Cluster, url: str, path: str, **fixed: str) -> Ask:
    connection = http.client.HTTPConnection(urlsplit(url).netloc)
    headers = {"Authorization": f"Bearer {cluster.token}"}

    def ask(query: str) -> None:
        connection.request(
            "GET", f"{path}?{urlencode({'db': DB, 'q': query, **fixed})}", None, headers
        )
        response = connection.getresponse()
        assert response.status == 200, response.read()
        while response.read(1 << 20):
            pass

    return ask


def over_flight(cluster: Cluster, url: str) -> Ask:
    client = flight.connect(url.replace("http", "grpc"))
    options = flight.FlightCallOptions(
        headers=[(b"authorization", f"Bearer {cluster.token}".encode())]
    )

    def ask(query: str) -> None:
        ticket = flight.Ticket(json.dumps({"database": DB, "sql_query": query}))
        rows = sum(chunk.data.num_rows for chunk in client.do_get(ticket, options))
        assert rows in (1, DEVICES * SAMPLES)

    return ask


def over_adbc(cluster: Cluster, url: str) -> Ask:
    options = {
        "adbc.flight.sql.authorization_header": f"Bearer {cluster.token}",
        "adbc.flight.sql.rpc.call_header.database": DB,
    }
    connection = dbapi.connect(
        url.replace("http", "grpc"), db_kwargs=options, autocommit=True
    )

    def ask(query: str) -> None:
        with connection.cursor() as cursor:
            cursor.execute(query)
            assert sum(batch.num_rows for batch in cursor.fetch_record_batch()) in (
                1,
                DEVICES * SAMPLES,
            )

    return ask


def over_postgres(cluster: Cluster, address: str, is_binary: bool) -> Ask:
    """Reads the bytes and no more, as `over_http` does."""
    host, port = address.split(":")
    connection, room = socket.create_connection((host, int(port))), bytearray(1 << 20)

    def exchange(*messages: tuple[str, str]) -> bytes:
        framed = (
            tag.encode() + (len(body) + 4).to_bytes(4) + body.encode()
            for tag, body in messages
        )
        connection.sendall(b"".join(framed))
        tail = b""
        while not tail.endswith(b"Z\0\0\0\5I"):
            count = connection.recv_into(room)
            assert count, tail
            tail = (tail + room[max(count - 64, 0) : count])[-64:]
        return tail

    def ask(query: str) -> None:
        bind = "\0" * 7 + "\1\0\1"
        extended = [
            ("P", f"\0{query}\0\0\0"),
            ("B", bind),
            ("D", "P\0"),
            ("E", "\0" * 5),
            ("S", ""),
        ]
        tail = exchange(*extended) if is_binary else exchange(("Q", f"{query}\0"))
        assert re.search(rb"SELECT (1|%d)\0" % (DEVICES * SAMPLES), tail), tail

    exchange(("", f"\0\3\0\0user\0{DB}\0\0"), ("p", f"{cluster.token}\0"))
    return ask


def seconds(ask: Ask, query: str) -> float:
    start = time.perf_counter()
    ask(query)
    return time.perf_counter() - start


def memory_mib(pid: int, counter: str) -> float:
    found = re.search(rf"{counter}:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())
    assert found
    return int(found[1]) / 1024


def large_figures(ask: Ask, pid: int) -> str:
    # This resets the process's record of its peak memory.
    Path(f"/proc/{pid}/clear_refs").write_text("5")
    before = memory_mib(pid, "VmRSS")
    rates = sorted(VALUES / seconds(ask, LARGE) / 1e6 for _ in range(LARGE_REPEATS))
    growth = memory_mib(pid, "VmHWM") - before
    return f"{statistics.median(rates):.0f} ({rates[0]:.0f} to {rates[-1]:.0f}) | {growth:.0f}"


def main() -> None:
    with started() as cluster:
        load(cluster)
        owners = {
            row["owner"]
            for row in cluster.sql(DB, "SELECT owner FROM system.shards").json()
        }
        # The longest way round: through a node that holds none of the data, if there is one.
        node = min(cluster.nodes, key=lambda node: node["name"] in owners)
        url, formats = node["url"], ("json", "jsonl", "csv", "parquet", "pretty")
        interfaces = {
            name: over_http(cluster, url, "/api/v3/query_sql", format=name)
            for name in formats
        }
        interfaces["Flight"] = over_flight(cluster, url)
        interfaces["ADBC"] = over_adbc(cluster, url)
        for name, is_binary in [("text", False), ("binary", True)] * (
            "pg_address" in node
        ):
            interfaces[f"PostgreSQL, {name}"] = over_postgres(
                cluster, node["pg_address"], is_binary
            )
        interfaces["InfluxQL"] = over_http(cluster, url, "/query")
        print(
            "| | one row, p50 ms | a million rows, million values a second | node's memory grew, MiB |"
        )
        print("|---|---|---|---|")
        for name, ask in interfaces.items():
            small = [
                seconds(ask, SMALL.format(n % DEVICES)) for n in range(SMALL_REPEATS)
            ]
            large = (
                "over its limit |"
                if name == "InfluxQL"
                else large_figures(ask, node["pid"])
            )
            print(
                f"| {name} | {statistics.median(small) * 1000:.2f} | {large} |",
                flush=True,
            )


if __name__ == "__main__":
    main()
