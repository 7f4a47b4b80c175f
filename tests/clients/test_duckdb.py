"""Random queries get DuckDB's answers, wherever the data lies.

The table is overwritten at random while it is flushed, compacted, split among nodes,
given a new tag, and loses rows and a field.
WINDLASS_SEEDS and WINDLASS_QUERIES make the run longer.
"""

import contextlib
import io
import math
import os
import time
from decimal import Decimal
from typing import Any

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from local_cluster import TIMEOUT_S, Cluster, joined, started
from random_sql import FIELDS, TAGS, Generator

SEEDS = int(os.environ.get("WINDLASS_SEEDS", "1"))
QUERIES = int(os.environ.get("WINDLASS_QUERIES", "150"))
# Shards whose range begins inside a table, and so share it with another.
SPLITS = "SELECT count(*) AS n FROM system.shards WHERE range_start NOT LIKE '%:0000000000000000'"


def oracle(generator: Generator) -> Any:
    rows = [
        {
            **dict(zip([*TAGS, "time"], key, strict=True)),
            **{f: values.get(f) for f in FIELDS},
        }
        for key, values in generator.rows.items()
    ]
    connection = duckdb.connect(
        config={"autoinstall_known_extensions": False, "threads": 1}
    )
    connection.register("written", pa.Table.from_pylist(rows))
    columns = [f"{name}::{kind} AS {name}" for name, kind in FIELDS.items()]
    columns += [f"{tag}::VARCHAR AS {tag}" for tag in TAGS]
    select = f"{', '.join(columns)}, make_timestamp(time // 1000) AS time"
    return connection.execute(f"CREATE TABLE t AS SELECT {select} FROM written")


def same(ours: Any, theirs: Any) -> bool:
    if isinstance(ours, float) and isinstance(theirs, float | Decimal):
        # Floats are summed in different orders.
        if math.isnan(ours):
            return math.isnan(theirs)
        return math.isclose(ours, theirs, rel_tol=1e-11, abs_tol=1e-9)
    return bool(ours == theirs)


def check(cluster: Cluster, db: str, sql: str, theirs: list[Any], stage: str) -> None:
    reply = cluster.sql(db, sql, "parquet")
    assert reply.status == 200, f"{stage}: {sql}: {reply.body!r}"
    columns = pq.read_table(io.BytesIO(reply.body)).columns
    ours = list(zip(*(column.to_pylist() for column in columns), strict=True))
    assert len(ours) == len(theirs), f"{stage}: {sql}"
    for got, expected in zip(ours, theirs, strict=True):
        assert all(map(same, got, expected)), f"{stage}: {sql}: {got} != {expected}"


def compare(cluster: Cluster, db: str, generator: Generator, stage: str) -> None:
    duck = oracle(generator)
    for _ in range(QUERIES):
        sql, duck_sql = generator.query()
        check(cluster, db, sql, duck.execute(duck_sql).fetchall(), stage)


@pytest.mark.parametrize("seed", range(SEEDS))
def test_answers_match_duckdb(cluster: Cluster, db: str, seed: int) -> None:
    generator = Generator(seed)
    cluster.write(db, generator.lines(4000, phases=False))
    cluster.on_every_node("/api/node/flush")
    cluster.write(db, generator.lines(4000, phases=True))
    compare(cluster, db, generator, "a segment and a memtable")

    deadline = time.monotonic() + TIMEOUT_S
    while cluster.sql(db, SPLITS).json() == [{"n": 0}]:
        assert time.monotonic() < deadline, "the table was never split"
        cluster.write(db, generator.lines(100, phases=True))
        time.sleep(0.02)
    compare(cluster, db, generator, "split")

    for _ in range(3):
        cluster.write(db, generator.lines(1000, phases=True))
        cluster.on_every_node("/api/node/flush")
    compare(cluster, db, generator, "overlapping segments")

    cluster.on_every_node("/api/node/compact")
    compare(cluster, db, generator, "compacted")

    cluster.write(db, generator.lines(500, phases=True))
    compare(cluster, db, generator, "overwritten after compaction")

    for tag, value in [("id", "d00"), ("site", "north"), ("phase", "L1")]:
        cluster.configure(
            "POST", "/api/v3/delete", db=db, **generator.delete(tag, value)
        )
        cluster.write(db, generator.lines(200, phases=True))
    compare(cluster, db, generator, "rows deleted and written again")

    cluster.configure("DELETE", f"/api/v3/configure/field?db={db}&table=t&field=kw")
    generator.drop("kw")
    cluster.write(db, generator.lines(500, phases=True))
    compare(cluster, db, generator, "a field dropped and written again")

    cluster.on_every_node("/api/node/flush")
    cluster.on_every_node("/api/node/compact")
    compare(cluster, db, generator, "compacted after deletes")


# Each reads enough rows to run in parts. The last three sort, group and rank more than a small node's query can hold.
LARGE = [
    "SELECT id, max(v - p) FROM (SELECT id, v, lag(v) OVER (PARTITION BY id ORDER BY time) AS p FROM t) GROUP BY 1 ORDER BY 1",
    "SELECT sum(m) FROM (SELECT avg(v) OVER (PARTITION BY id ORDER BY time ROWS 9 PRECEDING) AS m FROM t)",
    "SELECT site, median(v), count(DISTINCT n), stddev(v), corr(v, n) FROM t GROUP BY 1 ORDER BY 1",
    "SELECT a.site, sum(a.v * b.n) FROM t a JOIN t b ON a.id = b.id AND a.time = b.time GROUP BY 1 ORDER BY 1",
    (
        "SELECT a.site, sum(a.v - top) FROM t a JOIN (SELECT site, time, max(v) AS top FROM t GROUP BY 1, 2) b "
        "ON a.site = b.site AND a.time = b.time GROUP BY 1 ORDER BY 1"
    ),
    "SELECT t.id, count(*) FROM t JOIN (SELECT id, max(v) AS top FROM t GROUP BY 1) a ON t.id = a.id WHERE v > top / 2 GROUP BY 1 ORDER BY 1",
    "SELECT site, count(DISTINCT v) FROM t GROUP BY 1 ORDER BY 1",
    "SELECT floor(v / 100), count(*) FROM t GROUP BY 1 ORDER BY 1",
    "SELECT sum(r % 7 * n) FROM (SELECT n, row_number() OVER (ORDER BY v, id, time) AS r FROM t)",
    "SELECT count(*), max(c) FROM (SELECT v, n, count(*) AS c FROM t GROUP BY 1, 2)",
    "SELECT median(v), quantile_cont(v, 0.9), quantile_cont(v * n, 0.01) FROM t",
]


@pytest.mark.parametrize("is_mixed", [False, True])
def test_answers_in_parts_and_in_files_match_duckdb(is_mixed: bool) -> None:
    """In a mixed cluster the rows go to nodes of $WINDLASS_PREVIOUS_BINARY, and the queries to a new node."""
    old = os.environ.get("WINDLASS_PREVIOUS_BINARY") if is_mixed else None
    if is_mixed and not old:
        pytest.skip("WINDLASS_PREVIOUS_BINARY is not set")
    duck = duckdb.connect(config={"autoinstall_known_extensions": False, "threads": 1})
    duck.execute(
        "CREATE TABLE t AS SELECT 'd' || i % 200 AS id, 's' || i % 5 AS site, make_timestamp(i // 200 * 1000000) AS time, "
        "(hash(i) % 100000 / 64)::DOUBLE AS v, (hash(i, 1) % 1000)::BIGINT AS n FROM range(800000) r(i)"
    )
    lines = duck.execute(
        "SELECT format('t,id={},site={} v={},n={}i {}', id, site, v, n, epoch_ns(time)) FROM t"
    )
    with started("--memory", "512MiB", nodes=2, binary=old) as cluster:
        while some := lines.fetchmany(50_000):
            cluster.write("db", "\n".join(line for (line,) in some))
        with joined(cluster) if is_mixed else contextlib.nullcontext():
            for sql in LARGE:
                check(cluster, "db", sql, duck.execute(sql).fetchall(), "large")
