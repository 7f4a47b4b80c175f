"""Times ingest of rows shaped like TSBS's `cpu-only` on Windlass and ClickHouse (PyPI's chdb) in turn.

    WINDLASS_BINARY=target/release/windlass python tests/clients/time_tsbs_ingest.py

A row has 10 tags and 10 integers. Windlass takes line protocol over HTTP, and syncs three copies. ClickHouse reads CSV
files, and syncs nothing. CPU time runs until everything is merged, and counts all of Windlass's processes.
"""

from __future__ import annotations

import argparse
import json
import os
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

import duckdb
from chdb import session
from local_cluster import START_NS, cpu_seconds, started

HOSTS = 4000
# Each tag, and how many values it has.
TAGS = {
    "hostname": HOSTS,
    "region": 9,
    "datacenter": 27,
    "rack": 100,
    "os": 3,
    "arch": 2,
    "team": 4,
    "service": 20,
    "service_version": 2,
    "service_environment": 3,
}
USES = "user system idle nice iowait irq softirq steal guest guest_nice"
FIELDS = [f"usage_{use}" for use in USES.split()]
ROWS_PER_WRITE = 10_000
# ClickHouse does best with large inserts.
ROWS_PER_INSERT = 1_000_000
CONNECTIONS = 16


def make_rows(rows: int) -> Any:
    """Each field is a random walk from 0 to 100."""
    tags = [
        f"'{tag[:4]}_' || {f'n % {HOSTS}' if values == HOSTS else f'hash(n % {HOSTS}, {values}) % {values}'} AS {tag}"
        for tag, values in TAGS.items()
    ]
    walks = [
        f"abs(abs(sum((hash(n, '{field}') % 5)::INT - 2) OVER host)::INT % 200 - 100) AS {field}"
        for field in FIELDS
    ]
    duck = duckdb.connect()
    duck.execute(
        f"CREATE TABLE cpu AS SELECT {START_NS} + n // {HOSTS} * {10**10} AS time, {', '.join(tags + walks)} "
        f"FROM range({rows}) AS r(n) WINDOW host AS (PARTITION BY n % {HOSTS} ORDER BY n) ORDER BY n"
    )
    return duck


def report(name: str, rows: int, pids: list[int], *steps: Callable[[], Any]) -> float:
    """Runs the load and then the merge. Returns million points per CPU-second."""
    millions, cpu, began = rows * len(FIELDS) / 1e6, cpu_seconds(pids), time.time()
    steps[0]()
    rate = millions / (time.time() - began)
    steps[1]()
    thrift = millions / (cpu_seconds(pids) - cpu)
    print(f"{name}: {rate:.1f} million points a second, {thrift:.2f} per CPU-second")
    return thrift


def windlass(bodies: list[str], rows: int, total: int, nodes: int) -> float:
    with started(nodes=nodes) as cluster, ThreadPoolExecutor(CONNECTIONS) as writers:

        def load() -> None:
            list(writers.map(partial(cluster.write, "tsbs"), bodies))

        def merge() -> None:
            cluster.on_every_node("/api/node/flush")
            cluster.on_every_node("/api/node/compact")

        thrift = report("Windlass", rows, cluster.pids, load, merge)
        found = cluster.sql("tsbs", "SELECT sum(usage_idle) AS n FROM cpu").json()
        assert found == [{"n": total}], found
        return thrift


def clickhouse(files: list[Path], rows: int, total: int) -> float:
    columns = ["time Int64", *(f"{tag} LowCardinality(String)" for tag in TAGS)]
    columns += [f"{field} Int64" for field in FIELDS]
    with tempfile.TemporaryDirectory() as folder, session.Session(folder) as house:
        house.query(
            f"CREATE TABLE cpu ({', '.join(columns)}) ENGINE MergeTree ORDER BY (hostname, time)"
        )

        def load() -> None:
            for file in files:
                house.query(f"INSERT INTO cpu FROM INFILE '{file}' FORMAT CSV")

        merge = partial(house.query, "OPTIMIZE TABLE cpu FINAL")
        thrift = report("ClickHouse", rows, [os.getpid()], load, merge)
        found = house.query("SELECT sum(usage_idle) FROM cpu", "CSV")
        assert json.loads(str(found)) == total, found
        return thrift


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=10_000_000)
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--rounds", type=int, default=3)
    args = parser.parse_args()
    duck = make_rows(args.rows)
    (total,) = duck.execute("SELECT sum(usage_idle) FROM cpu").fetchone()
    tags = " || ".join(f"',{tag}=' || {tag}" for tag in TAGS)
    fields = " || ',' || ".join(f"'{field}=' || {field} || 'i'" for field in FIELDS)
    lines = duck.execute(
        f"SELECT 'cpu' || {tags} || ' ' || {fields} || ' ' || time FROM cpu"
    )
    bodies = [
        "\n".join(row[0] for row in some)
        for some in iter(partial(lines.fetchmany, ROWS_PER_WRITE), [])
    ]
    with tempfile.TemporaryDirectory() as folder:
        firsts = range(0, args.rows, ROWS_PER_INSERT)
        files = [Path(folder, f"{first}.csv") for first in firsts]
        for first, file in zip(firsts, files, strict=True):
            some = f"SELECT * FROM cpu LIMIT {ROWS_PER_INSERT} OFFSET {first}"
            duck.execute(f"COPY ({some}) TO '{file}' (HEADER false)")
        duck.close()
        for _ in range(args.rounds):
            ours = windlass(bodies, args.rows, total, args.nodes)
            print(f"ratio: {ours / clickhouse(files, args.rows, total):.2f}")


if __name__ == "__main__":
    main()
