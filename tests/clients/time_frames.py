"""Times the same rows as Arrow, as line protocol and as a Parquet file, and DuckDB's load of that file.

    WINDLASS_BINARY=target/release/windlass python tests/clients/time_frames.py --shape wide

CPU time runs until everything is merged, and counts all processes of the cluster, which syncs three copies.
"""

from __future__ import annotations

import argparse
import io
import os
import resource
import subprocess
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import duckdb
import pyarrow as pa
from local_cluster import START_NS, Cluster, cpu_seconds, started

DEVICES = 4000
CONNECTIONS = 16
POINTS_PER_REQUEST = 100_000
WALK = "abs(abs(sum((hash(n, {}) % 5)::INT - 2) OVER device)::INT % {} - {})"
# How many values each tag has, and the fields. `tsbs` is like that benchmark's `cpu-only`.
SHAPES = {
    "wide": (
        [DEVICES, 20],
        [f"({WALK.format(at, 20000, 10000)} / 10)" for at in range(50)],
    ),
    "tsbs": (
        [DEVICES, 9, 27, 100, 3, 2, 4, 20, 2, 3],
        [f"{WALK.format(at, 200, 100)}::BIGINT" for at in range(10)],
    ),
}


def make_rows(shape: str, points: int) -> Any:
    """Each field is a random walk."""
    tags, fields = SHAPES[shape]
    columns = [
        f"'tag{at}_' || {f'hash(n % {DEVICES}, {at}) % {count}' if at else f'n % {DEVICES}'} AS tag{at}"
        for at, count in enumerate(tags)
    ] + [f"{field} AS reading_{at}" for at, field in enumerate(fields)]
    duck = duckdb.connect()
    duck.execute(
        f"CREATE TABLE t AS SELECT make_timestamp_ns({START_NS} + n // {DEVICES} * {10**10}) AS time, {', '.join(columns)} "
        f"FROM range({points // len(fields)}) AS r(n) WINDOW device AS (PARTITION BY n % {DEVICES} ORDER BY n) ORDER BY n"
    )
    return duck


def stream(batch: Any) -> bytes:
    sink = io.BytesIO()
    with pa.ipc.new_stream(sink, batch.schema) as writer:
        writer.write_batch(batch)
    return sink.getvalue()


def requests(duck: Any, shape: str, way: str) -> tuple[str, list[bytes]]:
    tags, fields = SHAPES[shape]
    rows = POINTS_PER_REQUEST // len(fields)
    if way == "arrow":
        batches = duck.execute("FROM t").to_arrow_reader(rows)
        return "write_table?table=t", [stream(batch) for batch in batches]
    head = " || ".join(f"',tag{at}=' || tag{at}" for at in range(len(tags)))
    suffix = "i" * (shape == "tsbs")
    values = ", ".join(
        f"'reading_{at}=' || reading_{at} || '{suffix}'" for at in range(len(fields))
    )
    lines = duck.execute(
        f"SELECT 't' || {head} || ' ' || concat_ws(',', {values}) || ' ' || epoch_ns(time) FROM t"
    )
    bodies = [
        "\n".join(it[0].to_pylist()).encode() for it in lines.to_arrow_reader(rows)
    ]
    return "write_lp?precision=ns", bodies


def measure(
    name: str, points: int, total: float, load: Callable[[Cluster], None]
) -> None:
    with started() as cluster:
        cpu, own, began = cpu_seconds(cluster.pids), children_seconds(), time.time()
        load(cluster)
        took, own = time.time() - began, children_seconds() - own
        cluster.on_every_node("/api/node/flush")
        cluster.on_every_node("/api/node/compact")
        thrift = points / 1e6 / (cpu_seconds(cluster.pids) - cpu)
        (found,) = cluster.sql("db", "SELECT sum(reading_3) AS n FROM t").json()
        assert abs(found["n"] - total) < total * 1e-9, (found, total)
    print(
        f"{name}: {took:.2f} s, {thrift:.1f} million points per CPU-second, and {own:.1f} s of CPU in the command",
        flush=True,
    )


def children_seconds() -> float:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def sender(path: str, bodies: list[bytes]) -> Callable[[Cluster], None]:
    def send(cluster: Cluster, body: bytes) -> None:
        while (
            reply := cluster.call("POST", f"/api/v3/{path}&db=db", body)
        ).status == 503:
            time.sleep(int(reply.headers["Retry-After"]))
        assert reply.status == 204, reply.body

    def load(cluster: Cluster) -> None:
        with ThreadPoolExecutor(CONNECTIONS) as writers:
            list(writers.map(lambda body: send(cluster, body), bodies))

    return load


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--shape", choices=SHAPES, default="wide")
    parser.add_argument("--points", type=int, default=100_000_000)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument(
        "--ways", nargs="+", default=["arrow", "lines", "file", "duckdb"]
    )
    args = parser.parse_args()
    duck, (tags, fields) = make_rows(args.shape, args.points), SHAPES[args.shape]
    (total,) = duck.execute("SELECT sum(reading_3) FROM t").fetchone()
    loads = {
        way: sender(*requests(duck, args.shape, way))
        for way in args.ways
        if way in ("arrow", "lines")
    }
    with tempfile.TemporaryDirectory() as folder:
        file = Path(folder, "t.parquet")
        duck.execute(f"COPY t TO '{file}'").close()
        flags = ["--tags", ",".join(f"tag{at}" for at in range(len(tags)))]
        flags += [
            "--integers",
            ",".join(f"reading_{at}" for at in range(len(fields))),
        ] * (args.shape == "tsbs")

        def write(cluster: Cluster) -> None:
            command = [
                os.environ["WINDLASS_BINARY"],
                "write",
                "--url",
                cluster.url(),
                "--token",
                cluster.token,
            ]
            subprocess.run(
                [*command, "-d", "db", "-t", "t", *flags, file],
                check=True,
                stdout=subprocess.DEVNULL,
            )

        for round, way in (
            (round, way) for round in range(args.rounds) for way in args.ways
        ):
            if way != "duckdb":
                measure(way, args.points, total, loads.get(way, write))
                continue
            began, threads = time.time(), {"threads": len(os.sched_getaffinity(0))}
            with duckdb.connect(
                Path(folder, f"{round}.duckdb"), config=threads
            ) as rival:
                rival.execute(f"CREATE TABLE t AS FROM '{file}'; CHECKPOINT")
            print(f"duckdb: {time.time() - began:.2f} s", flush=True)


if __name__ == "__main__":
    main()
