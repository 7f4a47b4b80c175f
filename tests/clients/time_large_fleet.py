"""Times questions about a million meters, and a power curve on nodes of one core. Each answer is compared with DuckDB's.

The first run on a folder loads it, and later ones ask.

    export WINDLASS_BINARY=target/release/windlass
    python tests/clients/time_large_fleet.py meters DIR
    python tests/clients/time_large_fleet.py curve DIR --rows 40000000 --nodes 6
"""

import argparse
import io
import os
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Any

import duckdb
import pyarrow.parquet as pq
from local_cluster import START_NS, Cluster, started
from random_fleet import differences

DB = "fleet"
LINES_PER_WRITE = 50_000
ASSETS = "SELECT 'd' || value AS id, 'p' || (value % 20) AS supplier FROM range({}) AS r(value)"
BY_METER = "SELECT sum(x), count(*) FROM (SELECT {} AS x FROM m GROUP BY id)".format
# For Windlass, and for DuckDB if that differs.
METERS = {
    "readings joined to assets": [
        "SELECT supplier, time, sum(v) FROM m JOIN asset USING (id) GROUP BY 1, 2"
    ],
    "assets joined to readings": [
        "SELECT supplier, time, sum(v) FROM asset JOIN m USING (id) GROUP BY 1, 2"
    ],
    "increase by meter": [BY_METER("increase(kwh)"), BY_METER("max(kwh) - min(kwh)")],
    "last value beside a mean": [
        BY_METER("last_value(v ORDER BY time) + avg(v)"),
        BY_METER("arg_max(v, time) + avg(v)"),
    ],
    "total by meter": [BY_METER("sum(v)")],
}
CURVE = {"power curve": ["SELECT floor(v), avg(kwh), count(*) FROM m GROUP BY 1"]}


def make_rows(duck: Any, devices: int, rows: int) -> None:
    duck.execute(
        f"CREATE TABLE m AS SELECT n, 'd' || n % {devices} AS id, make_timestamp({START_NS // 1000} + n // {devices} * 1800000000) AS time, "
        f"(n // {devices} * 8 + hash(n) % 16 / 4)::DOUBLE AS kwh, (hash(n, 1) % 400 / 16)::DOUBLE AS v FROM range({rows}) AS r(n)"
    )
    duck.execute(f"CREATE TABLE asset AS {ASSETS.format(devices)}")


def load(cluster: Cluster, duck: Any, devices: int, rows: int) -> None:
    def write(first: int) -> None:
        line = "concat('m,id=', id, ' kwh=', kwh, ',v=', v, ' ', epoch_ns(time))"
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


def report(cluster: Cluster, duck: Any, queries: dict[str, list[str]]) -> None:
    for name, (sql, *other) in queries.items():
        ours, theirs, duck_sql = [], [], [sql, *other][-1]
        for _ in range(4):
            began = time.perf_counter()
            reply = cluster.sql(DB, sql, "parquet")
            ours.append(f"{time.perf_counter() - began:.2f}")
            began = time.perf_counter()
            duck.execute(duck_sql).fetchall()
            theirs.append(time.perf_counter() - began)
        if reply.status == 200:
            assert not differences(
                duck, pq.read_table(io.BytesIO(reply.body)), duck_sql
            )
        outcome = f"{', '.join(ours)} s" if reply.status == 200 else reply.body[:70]
        print(f"{name}: {outcome!s}; DuckDB at best {min(theirs):.2f} s", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scene", choices=["meters", "curve"])
    parser.add_argument("folder")
    parser.add_argument("--nodes", type=int, default=1)
    parser.add_argument("--rows", type=int, default=12_000_000)
    args = parser.parse_args()
    duck = duckdb.connect(config={"autoinstall_known_extensions": False})
    duck.execute(f"SET threads = {len(os.sched_getaffinity(0))}")
    devices = 1_000_000 if args.scene == "meters" else 500
    make_rows(duck, devices, args.rows)
    is_loaded, one_shard = os.path.exists(args.folder), ("--split-above", str(10**12))
    with started(*one_shard, nodes=args.nodes, kept=args.folder) as cluster:
        if not is_loaded:
            return load(cluster, duck, devices, args.rows)
        if args.scene == "meters":
            return report(cluster, duck, METERS)
        for node, core in zip(cluster.nodes, sorted(os.sched_getaffinity(0))):
            for thread in os.listdir(f"/proc/{node['pid']}/task"):
                os.sched_setaffinity(int(thread), {core})
        cluster.ask_only(cluster.urls[0])
        report(cluster, duck, CURVE)


if __name__ == "__main__":
    main()
