"""Times fleet-wide queries on Windlass, DuckDB and ClickHouse (PyPI's chdb) in turn, and compares their answers.

    WINDLASS_BINARY=target/release/windlass python tests/clients/time_fleet_queries.py --rows 4000000

Each engine has the same rows in its own storage. A time is the best of a few runs, with the result fetched as Arrow or Parquet.
"""

from __future__ import annotations

import argparse
import io
import math
import os
import re
import statistics
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from functools import partial
from typing import Any

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
from chdb import session
from local_cluster import START_NS, Cluster, cpu_seconds, started

DB = "fleet"
DEVICES = 1000
STEP_S = 10
FIELDS = ["kw", "wind", "rpm", "pitch", "volts", "amps", "oil", "air", "yaw", "hz"]
LINES_PER_WRITE = 20_000
FIRST_HOUR = "time >= '2025-03-01 00:00:00' AND time < '2025-03-01 01:00:00'"
EIGHT = ", ".join(f"'d{n * 97:04}'" for n in range(8))
BY_DEVICE = "PARTITION BY id ORDER BY time"
DURING = "s.id = t.id AND t.time >= s.time AND t.time < «s.until::timestamp¦s.until::timestamp¦toDateTime64(s.until, 6, 'UTC')»"
# `bin(N)` is a bucket of N seconds. Other differences are written «Windlass¦DuckDB¦ClickHouse».
QUERIES = {
    "servers": {
        "one device by the minute": f"SELECT bin(60) AS t, max(kw) FROM t WHERE id = 'd0042' AND {FIRST_HOUR} GROUP BY 1 ORDER BY 1",
        "eight devices, five fields": f"SELECT bin(60) AS t, max(kw), max(wind), max(rpm), max(oil), max(air) FROM t WHERE id IN ({EIGHT}) GROUP BY 1 ORDER BY 1",
        "each device by the hour": "SELECT id, bin(3600) AS t, avg(kw), avg(wind), avg(rpm) FROM t GROUP BY 1, 2 ORDER BY 1, 2",
        "readings over a threshold": "SELECT id, time, kw, wind FROM t WHERE wind > 24.98 ORDER BY 1, 2",
        "last reading of each": "SELECT id, «last_value(kw ORDER BY time)¦arg_max(kw, time)¦argMax(kw, time)» FROM t GROUP BY 1 ORDER BY 1",
    },
    "trucks": {
        "devices that idle": "SELECT id, avg(rpm) FROM t WHERE site = 's03' GROUP BY 1 HAVING avg(rpm) < 15 ORDER BY 1",
        "busy stretches": "SELECT id, count(*) FROM (SELECT id, bin(600) AS t FROM t GROUP BY 1, 2 HAVING avg(wind) > 12.00001) AS s GROUP BY 1 ORDER BY 1",
        "means by site and model": "SELECT site, model, avg(kw), avg(oil) FROM t WHERE rpm > 1 GROUP BY 1, 2 ORDER BY 1, 2",
        "changes between stretches": "SELECT count(*) FROM (SELECT w, lag(w, 1, 0.0) OVER (PARTITION BY id ORDER BY t) AS p "
        "FROM (SELECT id, bin(600) AS t, max(wind) AS w FROM t GROUP BY 1, 2) AS a) AS b WHERE w > p",
    },
    "analyst": {
        "power curve": "SELECT floor(wind) AS w, avg(kw), count(*) FROM t GROUP BY 1 ORDER BY 1",
        "deviation by device": "SELECT id, «stddev¦stddev¦stddevSamp»(kw) FROM t GROUP BY 1 ORDER BY 1",
        "percentile by device": "SELECT id, «quantile_cont(kw, 0.95)¦quantile_cont(kw, 0.95)¦quantileExactInclusive(0.95)(kw)» FROM t GROUP BY 1 ORDER BY 1",
        "distinct values by site": "SELECT site, count(DISTINCT pitch) FROM t GROUP BY 1 ORDER BY 1",
        "product by site": "SELECT site, sum(volts * amps) FROM t GROUP BY 1 ORDER BY 1",
        "product by the hour": "SELECT bin(3600) AS t, avg(volts * amps) FROM t GROUP BY 1 ORDER BY 1",
        "correlation": "SELECT corr(wind, kw) FROM t",
        "one field over another": "SELECT model, count(*) FROM t WHERE oil > air * 2 GROUP BY 1 ORDER BY 1",
        "largest step": f"SELECT id, max(step) FROM (SELECT id, kw - lag(kw, 1, 0.0) OVER ({BY_DEVICE}) AS step FROM t) AS s GROUP BY 1 ORDER BY 1",
        "moving average": f"SELECT max(m) FROM (SELECT avg(kw) OVER ({BY_DEVICE} ROWS 59 PRECEDING) AS m FROM t) AS s",
        "above its own mean": "SELECT t.id, count(*) FROM t JOIN (SELECT id, avg(kw) AS m FROM t GROUP BY 1) AS a ON t.id = a.id WHERE kw > m * 1.5 GROUP BY 1 ORDER BY 1",
        "against the site's weather": "SELECT a.site, avg(a.wind - b.w) FROM t AS a JOIN (SELECT site, time, max(wind) AS w FROM t GROUP BY 1, 2) AS b "
        "ON a.site = b.site AND a.time = b.time GROUP BY 1 ORDER BY 1",
    },
    "explorer": {
        "an hour of raw rows": f"SELECT * FROM t WHERE {FIRST_HOUR}",
        "estimated percentile by site": "SELECT site, «approx_percentile_cont(0.95) WITHIN GROUP (ORDER BY kw)¦approx_quantile(kw, 0.95)¦quantile(0.95)(kw)» "
        "FROM t GROUP BY 1 ORDER BY 1",
        "two sets of rows joined": "SELECT a.site, avg(a.kw - b.amps) FROM t AS a JOIN (SELECT id, time, amps FROM t WHERE rpm > 15) AS b "
        "ON a.id = b.id AND a.time = b.time GROUP BY 1 ORDER BY 1",
        "distinct values": "SELECT count(DISTINCT kw) FROM t",
        "distinct values by device": "SELECT id, count(DISTINCT hz), avg(kw) FROM t GROUP BY 1 ORDER BY 1",
        "highest readings": "SELECT id, time, kw, wind FROM t ORDER BY kw DESC, id, time LIMIT 100",
        "highest products": "SELECT id, time, volts * amps AS va FROM t ORDER BY va DESC, id, time LIMIT 10",
        "best stretches": "SELECT id, bin(600) AS t, sum(kw) AS e FROM t GROUP BY 1, 2 ORDER BY e DESC LIMIT 10",
        "share above a limit": "SELECT site, avg(CASE WHEN kw > 2000 THEN 1 ELSE 0 END), sum(CASE WHEN wind > 3 THEN kw ELSE 0 END) FROM t GROUP BY 1 ORDER BY 1",
        "apparent power": "SELECT model, avg(sqrt(volts * volts + amps * amps)) FROM t GROUP BY 1 ORDER BY 1",
        "power curve by site": "SELECT site, round(wind * 2 + 0.001) / 2 AS w, avg(kw) FROM t GROUP BY 1, 2 ORDER BY 1, 2",
        "wind during stops": f"SELECT s.cause, count(*), avg(wind) FROM stop AS s JOIN t ON {DURING} GROUP BY 1 ORDER BY 1",
        "devices that had a stop": "SELECT t.id, avg(kw) FROM t JOIN (SELECT DISTINCT id FROM stop WHERE cause = 'fire') AS s ON s.id = t.id GROUP BY 1 ORDER BY 1",
    },
    "others": {
        "median of everything": "SELECT «median(kw)¦median(kw)¦quantileExactInclusive(0.5)(kw)» FROM t",
        "running total": f"SELECT max(m) FROM (SELECT sum(kw) OVER ({BY_DEVICE}) AS m FROM t) AS s",
        "moving maximum": f"SELECT avg(m) FROM (SELECT max(kw) OVER ({BY_DEVICE} ROWS 9 PRECEDING) AS m FROM t) AS s",
        "as of the reading before": "SELECT max(a.kw - b.kw) FROM t AS a ASOF JOIN t AS b "
        "«MATCH_CONDITION (a.time > b.time) ON a.id = b.id¦ON a.id = b.id AND a.time > b.time¦ON a.id = b.id AND a.time > b.time»",
    },
}
BUCKETS = [
    r"date_bin(interval '\1 seconds', time)",
    r"time_bucket(interval '\1 seconds', time)",
    r"toDateTime64(toStartOfInterval(time, interval \1 second), 0, 'UTC')",
]
ENGINES = ["Windlass", "DuckDB", "ClickHouse"]


def spelled(sql: str, engine: int) -> str:
    sql = re.sub("«(.*?)¦(.*?)¦(.*?)»", lambda forms: forms[engine + 1], sql)
    return re.sub(r"\bbin\((\d+)\)", BUCKETS[engine], sql)


def make_rows(duck: Any, rows: int) -> None:
    values = [
        f"(hash(n, {index}) % {scale * 100}) / 100 AS {name}"
        for index, (name, scale) in enumerate(
            zip(FIELDS, [3000, 25, 30, 90, 700, 900, 80, 40, 360, 50], strict=True)
        )
    ]
    duck.execute(
        f"CREATE TABLE t AS SELECT printf('d%04d', n % {DEVICES}) AS id, printf('s%02d', n % {DEVICES} % 20) AS site, "
        f"printf('m%d', n % {DEVICES} % 3) AS model, make_timestamp({START_NS // 1000} + n // {DEVICES} * {STEP_S * 10**6}) AS time, "
        f"{', '.join(values)} FROM range({rows}) AS r(n) ORDER BY id, time"
    )
    duck.execute(
        "CREATE TABLE stop AS SELECT id, time, CASE WHEN hash(id, time, 1) % 10000 = 0 THEN 'fire' ELSE 'c' || hash(id, time, 2) % 9 END AS cause, "
        "(time + to_seconds((hash(id, time, 3) % 300)::int))::text AS until FROM t WHERE hash(id, time) % 100 = 0"
    )


def load(cluster: Cluster, duck: Any) -> None:
    fields = " || ".join(
        f"'{',' if n else ' '}{name}=' || {name}" for n, name in enumerate(FIELDS)
    )
    line = f"'t,id=' || id || ',site=' || site || ',model=' || model || {fields} || ' ' || epoch_ns(time)"
    stop = """'stop,id=' || id || ' cause="' || cause || '",until="' || until || '" ' || epoch_ns(time)"""
    lines = duck.execute(
        f"(SELECT {line} FROM t ORDER BY time, id) UNION ALL SELECT {stop} FROM stop"
    )
    with ThreadPoolExecutor(2) as writers:
        while bodies := [
            body
            for _ in range(8)
            if (body := "\n".join(row[0] for row in lines.fetchmany(LINES_PER_WRITE)))
        ]:
            list(writers.map(partial(cluster.write, DB), bodies))
    cluster.on_every_node("/api/node/flush")
    cluster.on_every_node("/api/node/compact")


def ask_windlass(cluster: Cluster, sql: str) -> Any:
    reply = cluster.sql(DB, sql, "parquet")
    return (
        pq.read_table(io.BytesIO(reply.body), use_threads=False)
        if reply.status == 200
        else reply.body
    )


def is_same(ours: Any, theirs: Any, sql: str) -> bool:
    tolerance = 0.02 if "approx_" in sql else 1e-9
    if sql.startswith("SELECT *"):
        order = [("id", "ascending"), ("time", "ascending")]
        ours, theirs = (
            ours.sort_by(order),
            theirs.select(ours.column_names).sort_by(order),
        )

    def same(one: Any, other: Any) -> bool:
        if isinstance(one, float):
            return math.isclose(one, other, rel_tol=tolerance, abs_tol=1e-9)
        return bool(
            one
            == (other.replace(tzinfo=None) if isinstance(other, datetime) else other)
        )

    columns = zip(ours.columns, theirs.columns, strict=True)
    return len(ours) == len(theirs) and all(
        all(map(same, a.to_pylist(), b.to_pylist())) for a, b in columns
    )


def timed(
    ask: Callable[[], Any], pids: list[int], runs: int
) -> tuple[float, float, Any]:
    """The best time, the mean CPU time, and the answer."""
    answer, times, cpu = ask(), [], cpu_seconds(pids)
    for _ in range(runs):
        began = time.perf_counter()
        ask()
        times.append(time.perf_counter() - began)
    return min(times), (cpu_seconds(pids) - cpu) / runs, answer


def compare(
    engines: list[tuple[Callable[[str], Any], list[int]]], runs: int, skipped: list[str]
) -> int:
    """Prints a table, and returns how many queries were refused or answered differently."""
    print(
        f"| Query | {' | '.join(f'{name}, ms (CPU)' for name in ENGINES)} | Over the best |\n|---|---|---|---|---|"
    )
    means, every, failed = [], [], 0
    for group, queries in QUERIES.items():
        ratios = []
        for name, sql in queries.items():
            if name in skipped:
                continue
            results = [
                timed(partial(ask, spelled(sql, n)), pids, runs)
                for n, (ask, pids) in enumerate(engines)
            ]
            (ours, _, answer), *peers = results
            if not isinstance(answer, pa.Table) or not all(
                is_same(answer, peer[2], sql) for peer in peers
            ):
                failed += 1
                print(
                    f"| {name} | {'DIFFERS' if isinstance(answer, pa.Table) else answer[:120]!r} |"
                )
                continue
            ratios.append(ours / min(peer[0] for peer in peers))
            cells = " | ".join(
                f"{wall * 1e3:.1f} ({cpu * 1e3:.0f})" for wall, cpu, _ in results
            )
            print(f"| {name} | {cells} | {ratios[-1]:.2f} |", flush=True)
        every += ratios
        means.append(statistics.geometric_mean(ratios))
        print(f"| **{group}** | | | | **{means[-1]:.2f}** |")
    print(
        f"geometric mean of the first three groups: {statistics.geometric_mean(means[:3]):.2f}; "
        f"of all queries: {statistics.geometric_mean(every):.2f}; worst: {max(every):.2f}; refused or different: {failed}"
    )
    return failed


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--rows", type=int, default=32_000_000, help=f"of {len(FIELDS)} points each"
    )
    parser.add_argument("--nodes", type=int, default=1)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--skip", action="append", default=[], metavar="QUERY")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder, started(nodes=args.nodes) as cluster:
        duck = duckdb.connect(
            f"{folder}/duck",
            config={"autoinstall_known_extensions": False, "memory_limit": "4GB"},
        )
        make_rows(duck, args.rows)
        load(cluster, duck)
        duck.execute(
            f"CHECKPOINT; COPY t TO '{folder}/t.parquet'; COPY stop TO '{folder}/stop.parquet'"
        )
        house = session.Session(f"{folder}/house")
        columns = ", ".join(f"{name} Float64" for name in FIELDS)
        tags = ", ".join(
            f"{name} LowCardinality(String)" for name in ("id", "site", "model")
        )
        house.query(
            f"CREATE TABLE t ({tags}, time DateTime64(6, 'UTC'), {columns}) ENGINE = MergeTree ORDER BY (id, time)"
        )
        house.query(f"INSERT INTO t SELECT * FROM file('{folder}/t.parquet')")
        house.query("OPTIMIZE TABLE t FINAL")
        house.query(
            "CREATE TABLE stop (id LowCardinality(String), time DateTime64(6, 'UTC'), cause String, until String) ENGINE = MergeTree ORDER BY (id, time)"
        )
        house.query(f"INSERT INTO stop SELECT * FROM file('{folder}/stop.parquet')")
        engines: list[tuple[Callable[[str], Any], list[int]]] = [
            (partial(ask_windlass, cluster), [node["pid"] for node in cluster.nodes]),
            (lambda sql: duck.sql(sql).to_arrow_table(), [os.getpid()]),
            (lambda sql: house.query(sql, "ArrowTable"), [os.getpid()]),
        ]
        failed = compare(engines, args.runs, args.skip)
        house.close()
    raise SystemExit(failed > 0)


if __name__ == "__main__":
    main()
