"""Times questions about a million meters beside DuckDB and ClickHouse (PyPI's chdb), and about turbines on nodes of one core.

Each answer is compared with DuckDB's. The first run on a folder loads it, and later ones ask.

    export WINDLASS_BINARY=target/release/windlass
    python tests/clients/time_large_fleet.py meters DIR
    python tests/clients/time_large_fleet.py turbines DIR --rows 40000000 --nodes 6
"""

import argparse
import io
import os
import statistics
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Any

import adbc_driver_flightsql.dbapi as flight
import adbc_driver_postgresql.dbapi as postgres
import duckdb
import pyarrow.parquet as pq
from chdb import session
from local_cluster import START_NS, Cluster, cpu_seconds, started
from random_fleet import differences
from time_fleet_queries import spelled

DB = "fleet"
LINES_PER_WRITE = 50_000
ASSETS = "SELECT 'd' || value AS id, 'p' || (value % 20) AS supplier FROM range({}) AS r(value)"
BY_METER = (
    "SELECT sum(x), count(*) FROM (SELECT {} AS x FROM m GROUP BY id) AS s".format
)
LAST = "«last_value(v ORDER BY time)¦arg_max(v, time)¦argMax(v, time)»"
PERCENTILE = (
    "«quantile_cont(v, 0.95)¦quantile_cont(v, 0.95)¦quantileExactInclusive(0.95)(v)»"
)
STEPS = "(SELECT id, v - lag(v, 1, 0.0) OVER (PARTITION BY id ORDER BY time) AS step FROM m) AS s"
JOINED = "SELECT supplier, time, sum(v) FROM {} USING (id) GROUP BY 1, 2".format
METERS = {
    "readings joined to assets": JOINED("m JOIN asset"),
    "assets joined to readings": JOINED("asset JOIN m"),
    "percentile by half hour": f"SELECT bin(1800) AS t, {PERCENTILE} FROM m GROUP BY 1",
    "rows over a threshold": "SELECT id, time, kwh, v FROM m WHERE v > 22.5",
    "top meters": "SELECT id, sum(v) AS e FROM m GROUP BY id ORDER BY e DESC, id LIMIT 10",
    "distinct meters": "SELECT count(DISTINCT id) FROM m WHERE v > 20",
    "distinct values by half hour": "SELECT bin(1800) AS t, count(DISTINCT v) FROM m GROUP BY 1",
    "current values": f"SELECT id, {LAST} FROM m GROUP BY id",
    "largest step": f"SELECT max(step), count(*) FROM {STEPS}",
    "increase by meter": BY_METER(
        "«increase(kwh)¦max(kwh) - min(kwh)¦max(kwh) - min(kwh)»"
    ),
    "last value beside a mean": BY_METER(f"{LAST} + avg(v)"),
    "total by meter": BY_METER("sum(v)"),
}
TURBINES = {
    "power curve": "SELECT floor(v) AS w, avg(kwh), count(*) FROM m GROUP BY 1",
    "largest step by device": f"SELECT id, max(step) FROM {STEPS} GROUP BY 1",
    "moving average": "SELECT max(a) FROM (SELECT avg(v) OVER (PARTITION BY id ORDER BY time ROWS 59 PRECEDING) AS a FROM m) AS s",
    "percentile by device": f"SELECT id, {PERCENTILE} FROM m GROUP BY 1",
    "percentile by day": f"SELECT bin(86400) AS t, {PERCENTILE} FROM m GROUP BY 1",
    "joined to assets": "SELECT supplier, sum(v * length(supplier)) FROM m JOIN asset USING (id) GROUP BY 1",
    "distinct values by device": "SELECT id, count(DISTINCT v) FROM m GROUP BY 1",
    "top days": "SELECT id, bin(86400) AS t, sum(v) AS e FROM m GROUP BY 1, 2 ORDER BY e DESC, id, t LIMIT 10",
}
Ask = Callable[[str], Any]


def make_rows(duck: Any, devices: int, rows: int) -> None:
    duck.execute(
        f"CREATE TABLE m AS SELECT n, 'd' || n % {devices} AS id, make_timestamp({START_NS // 1000} + n // {devices} * 1800000000) AS time, "
        f"(n // {devices} * 8 + hash(n) % 16 / 4)::DOUBLE AS kwh, (hash(n, 1) % 400 / 16)::DOUBLE AS v FROM range({rows}) AS r(n)"
    )
    duck.execute(f"CREATE TABLE asset AS {ASSETS.format(devices)}")


def load(cluster: Cluster, duck: Any, devices: int, rows: int, tags: int) -> None:
    further = "".join(f"',t{n}=', hash(id, {n}) % 1000, " for n in range(1, tags))

    def write(first: int) -> None:
        line = (
            f"concat('m,id=', id, {further}' kwh=', kwh, ',v=', v, ' ', epoch_ns(time))"
        )
        some = f"m WHERE n >= {first} AND n < {first + LINES_PER_WRITE}"
        lines = duck.cursor().sql(f"SELECT string_agg({line}, chr(10)) FROM {some}")
        body, target = lines.fetchall()[0][0].encode(), f"/api/v3/write_lp?db={DB}"
        while (reply := cluster.call("POST", target, body)).status in (503, 504):
            time.sleep(1)
        assert reply.status == 204, reply.body

    with ThreadPoolExecutor(4) as writers:
        list(writers.map(write, range(0, rows, LINES_PER_WRITE)))
    cluster.on_every_node("/api/node/flush")
    cluster.on_every_node("/api/node/compact")
    run = partial(cluster.configure, "POST", "/api/v3/query_sql", db=DB)
    run(q="CREATE TABLE asset (id TEXT PRIMARY KEY, supplier TEXT)")
    run(q=f"INSERT INTO asset {ASSETS.format(devices)}")


def clickhouse(duck: Any, folder: str) -> Ask:
    house = session.Session(f"{folder}/house")
    tables = {
        "m": "(id String, time DateTime64(6, 'UTC'), kwh Float64, v Float64) ENGINE = MergeTree ORDER BY (id, time)",
        "asset": "(id String, supplier LowCardinality(String)) ENGINE = MergeTree ORDER BY id",
    }
    for name, columns in tables.items():
        file = f"{folder}/{name}.parquet"
        duck.execute(
            f"COPY (SELECT COLUMNS(lambda c: c <> 'n') FROM {name}) TO '{file}'"
        )
        house.query(f"CREATE TABLE {name} {columns}")
        house.query(f"INSERT INTO {name} SELECT * FROM file('{file}')")
        house.query(f"OPTIMIZE TABLE {name} FINAL")
    return lambda sql: house.query(spelled(sql, 2), "ArrowTable")


def interfaces(cluster: Cluster) -> dict[str, Ask]:
    def over_http(sql: str) -> Any:
        reply = cluster.sql(DB, spelled(sql, 0), "parquet")
        assert reply.status == 200, reply.body
        return pq.read_table(io.BytesIO(reply.body))

    def through(connection: Any, sql: str) -> Any:
        with connection.cursor() as cursor:
            cursor.execute(spelled(sql, 0))
            return cursor.fetch_arrow_table()

    node = cluster.nodes[0]
    options = {
        "adbc.flight.sql.authorization_header": f"Bearer {cluster.token}",
        "adbc.flight.sql.rpc.call_header.database": DB,
    }
    address = node["url"].replace("http", "grpc")
    uri = f"postgresql://u:{cluster.token}@{node['pg_address']}/{DB}"
    return {
        "HTTP": over_http,
        "Flight": partial(through, flight.connect(address, options, autocommit=True)),
        "PostgreSQL": partial(through, postgres.connect(uri, autocommit=True)),
    }


def report(
    cluster: Cluster, duck: Any, queries: dict[str, str], peers: dict[str, Ask]
) -> None:
    """The engines take turns. A cell is the median and the worst of the runs after the first."""
    ours, ratios = interfaces(cluster), []
    engines = ours | peers if peers else {"HTTP": ours["HTTP"]}
    print(
        "| Query |",
        " | ".join(engines),
        "| First run | CPU | Flight over the faster peer |",
    )
    for name, sql in queries.items():
        times: dict[str, list[float]] = {engine: [] for engine in engines}
        cpu = cpu_seconds(cluster.pids)
        for _ in range(4):
            for engine, ask in engines.items():
                began = time.perf_counter()
                ask(sql)
                times[engine].append(time.perf_counter() - began)
        cpu = (cpu_seconds(cluster.pids) - cpu) / 4 / len(engines.keys() & ours.keys())
        assert not differences(duck, ours["HTTP"](sql), spelled(sql, 1)), name
        middle = {engine: statistics.median(runs[1:]) for engine, runs in times.items()}
        cells = [f"{middle[it]:.3f} ({max(times[it][1:]):.3f})" for it in engines]
        cells += [f"{times['HTTP'][0]:.3f}", f"{cpu:.2f}"]
        if peers:
            ratios.append(middle["Flight"] / min(middle[peer] for peer in peers))
            cells.append(f"{ratios[-1]:.2f}")
        print("|", name, "|", " | ".join(cells), "|", flush=True)
    if ratios:
        print(f"geometric mean: {statistics.geometric_mean(ratios):.2f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scene", choices=["meters", "turbines"])
    parser.add_argument("folder")
    parser.add_argument("--nodes", type=int, default=1)
    parser.add_argument("--rows", type=int, default=12_000_000)
    parser.add_argument("--tags", type=int, default=1, help="of each device")
    parser.add_argument("--alone", action="store_true", help="times no peer")
    args = parser.parse_args()
    duck = duckdb.connect(config={"autoinstall_known_extensions": False})
    duck.execute(f"SET threads = {len(os.sched_getaffinity(0))}")
    duck.execute("SET enable_progress_bar = false")
    devices = 1_000_000 if args.scene == "meters" else 500
    make_rows(duck, devices, args.rows)
    cores = sorted(os.sched_getaffinity(0))
    is_loaded, flags = os.path.exists(args.folder), ["--split-above", str(10**12)]
    if is_loaded and args.scene == "turbines":
        # A node counts its cores when it starts.
        os.sched_setaffinity(0, cores[:1])
    with (
        started(*flags, nodes=args.nodes, kept=args.folder) as cluster,
        tempfile.TemporaryDirectory() as folder,
    ):
        if not is_loaded:
            return load(cluster, duck, devices, args.rows, args.tags)
        cluster.ask_only(cluster.urls[0])
        if args.scene == "meters":
            peers: dict[str, Ask] = {}
            if not args.alone:
                peers["DuckDB"] = lambda sql: duck.sql(spelled(sql, 1)).to_arrow_table()
                peers["ClickHouse"] = clickhouse(duck, folder)
            return report(cluster, duck, METERS, peers)
        own = {node["pid"]: [core] for node, core in zip(cluster.nodes, cores)}
        for pid in [os.getpid(), *cluster.pids]:
            for thread in os.listdir(f"/proc/{pid}/task"):
                os.sched_setaffinity(int(thread), own.get(pid, cores[6:]))
        report(cluster, duck, TURBINES, {})


if __name__ == "__main__":
    main()
