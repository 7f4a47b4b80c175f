"""Times large results on one node of $WINDLASS_BINARY: every device's current values, and an export.

usage: time_results.py [DEVICES [READINGS]]    of 20 fields each; 60000 and 30 by default
"""

import json
import random
import statistics
import sys
import time

from local_cluster import START_NS, Cluster, started
from pyarrow import flight

FIELDS = 20
RUNS = 3
LINES_PER_WRITE = 10_000
EXPORT = "SELECT * FROM t"
FORMS = ["flight", "parquet", "json"]
CURRENT = {
    "latest": "SELECT * FROM latest('t')",
    "latest of two fields": "SELECT id, f0, f1 FROM latest('t')",
    "DISTINCT ON": "SELECT DISTINCT ON (id) * FROM t ORDER BY id, time DESC",
}


def load(cluster: Cluster, devices: int, readings: int) -> None:
    """Each field is a random walk in hundredths. Devices are at different places on the same walks."""
    walk, values, rows = random.Random(1), [5000] * FIELDS, []
    for _ in range(100_000):
        values = [value + walk.randint(-50, 50) for value in values]
        rows.append(",".join(f"f{n}={value / 100}" for n, value in enumerate(values)))
    for first in range(0, devices * readings, LINES_PER_WRITE):
        numbers = range(first, min(first + LINES_PER_WRITE, devices * readings))
        lines = (
            f"t,id=d{device},site=s{device // 50} {rows[(device * 7919 + step) % len(rows)]} {START_NS + step * 10**10}"
            for step, device in (divmod(n, devices) for n in numbers)
        )
        cluster.write("db", "\n".join(lines))
    cluster.on_every_node("/api/node/flush")
    cluster.on_every_node("/api/node/compact")


def size(cluster: Cluster, sql: str, form: str) -> int:
    if form != "flight":
        reply = cluster.sql("db", sql, form)
        assert reply.status == 200, reply.body
        return len(reply.body)
    ticket = flight.Ticket(
        json.dumps({"database": "db", "sql_query": sql, "query_type": "sql"})
    )
    options = flight.FlightCallOptions(
        headers=[(b"authorization", f"Bearer {cluster.token}".encode())]
    )
    with flight.connect(cluster.url().replace("http", "grpc")) as client:
        return int(client.do_get(ticket, options).read_all().nbytes)


def timed(cluster: Cluster, sql: str, form: str) -> tuple[float, int]:
    times = []
    for _ in range(RUNS):
        began, sent = time.perf_counter(), size(cluster, sql, form)
        times.append(time.perf_counter() - began)
    return statistics.median(times), sent


def main(devices: int = 60_000, readings: int = 30) -> None:
    with started(nodes=1) as cluster:
        load(cluster, devices, readings)
        print(f"ms as {', '.join(FORMS)}")
        for name, sql in CURRENT.items():
            each = (f"{timed(cluster, sql, form)[0] * 1000:.0f}" for form in FORMS)
            print(f"{name}: {', '.join(each)}", flush=True)
        (seconds, sent), points = (
            timed(cluster, EXPORT, "parquet"),
            devices * readings * FIELDS,
        )
        print(
            f"Parquet: {points / seconds / 1e6:.0f} million points a second, of {sent / points:.2f} bytes each"
        )


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
