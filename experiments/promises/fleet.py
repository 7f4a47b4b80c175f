#!/usr/bin/env python3
"""Compares queries that run in parts, and on other nodes, with DuckDB's answers while nodes fail."""

from __future__ import annotations

import argparse
import json
import random
import re
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import duckdb
import numpy as np
import pyarrow as pa
import upheaval
import ways
from bulk import plain
from cells import EPOCH
from rig import Rig

from client import HTTP_PORT, Client, Plan, call, query

# {t} has very many short series or a few long ones, and {u} is the other table or the same.
SHAPES = [
    "SELECT {k} k, sum(a) v FROM {t} {w} GROUP BY 1",
    "SELECT {k} k, median(f) v FROM {t} {w} GROUP BY 1",
    "SELECT {k} k, count(DISTINCT a) v FROM {t} {w} GROUP BY 1",
    "SELECT id k, count(DISTINCT site) + max(a) v FROM {t} {w} GROUP BY 1",
    "SELECT id k, sum(a) v FROM {t} {w} GROUP BY id, site HAVING count(f) > 2",
    "SELECT id k, sum(a) v FROM {t} {w} GROUP BY ROLLUP (site, id)",
    "SELECT {k} k, median(f) v FROM {t} {w} GROUP BY 1, date_trunc('hour', time)",
    "SELECT 'x' k, median(f) v FROM {t} {w} GROUP BY date_trunc('minute', time)",
    "SELECT id k, a - lag(a) OVER (PARTITION BY id ORDER BY time, site) v FROM {t} {w}",
    "SELECT id k, a - lead(a, 2) OVER (PARTITION BY site, id ORDER BY time) v FROM {t} {w}",
    "SELECT id k, sum(f) OVER (PARTITION BY {k} ORDER BY time) v FROM {t} {w}",
    "SELECT id k, rank() OVER (PARTITION BY time ORDER BY a) v FROM {t} {w}",
    "SELECT id k, max(a) OVER (PARTITION BY id) - min(a) OVER (PARTITION BY site) v FROM {t} {w}",
    "SELECT id k, a v FROM (SELECT *, row_number() OVER (PARTITION BY id ORDER BY time DESC, site) r FROM {t} {w}) WHERE r = 1",
    "SELECT k, v FROM (SELECT id k, sum(a) v FROM {t} {w} GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 7 OFFSET 3)",
    "SELECT k, v FROM (SELECT id k, a + f v FROM {t} {w} ORDER BY 2 DESC NULLS LAST, 1 LIMIT 50)",
    "SELECT DISTINCT id k, a % 3 v FROM {t} {w}",
    "SELECT k, median(v) v FROM (SELECT id k, f v FROM {t} {w} UNION ALL SELECT id, f FROM {u}) GROUP BY 1",
    "SELECT k, sum(v) v FROM (SELECT id k, a v FROM {t} {w} UNION ALL SELECT site, a FROM {u}) GROUP BY 1",
    "SELECT id k, a v FROM {t} {w} EXCEPT SELECT id, a FROM {u} WHERE f > 0",
    "SELECT id k, a v FROM {t} {w} INTERSECT SELECT id, a FROM {u} WHERE f > 0",
    "SELECT x.id k, x.a + coalesce(y.a, 7) v FROM (SELECT * FROM {t} {w}) x {j} JOIN {u} y ON x.id = y.id AND x.time = y.time",
    "SELECT y.id k, count(x.a) v FROM (SELECT * FROM {t} {w}) x {j} JOIN {u} y ON x.id = y.id AND x.time = y.time GROUP BY 1",
    "SELECT x.id k, x.a - y.m v FROM (SELECT * FROM {t} {w}) x {j} JOIN (SELECT id, max(a) m FROM {u} GROUP BY 1) y ON x.id IS NOT DISTINCT FROM y.id",
    "SELECT y.kind k, sum(x.a * y.n) + count(*) v FROM (SELECT * FROM {t} {w}) x {j} JOIN {s} y ON x.id = y.id GROUP BY 1",
    "SELECT y.id k, median(x.f) v FROM (SELECT * FROM {t} {w}) x {j} JOIN {s} y ON x.id = y.id GROUP BY 1",
    "SELECT y.id k, x.m + coalesce(y.n, 1) v FROM (SELECT id, max(a) m FROM {t} {w} GROUP BY 1) x {j} JOIN {s} y ON x.id = y.id",
    "SELECT y.id k, count(*) v FROM {s} y {j} JOIN {t} x ON x.id = y.id AND x.a > y.n * 10 GROUP BY 1",
    "SELECT x.id k, x.a v FROM {t} x {j} JOIN {s} y ON x.id = y.other AND y.n > 3",
    "SELECT id k, a v FROM {t} WHERE id {n} IN (SELECT id FROM {s} WHERE n > 2)",
    "SELECT id k, n v FROM {s} y WHERE {n} EXISTS (SELECT 1 FROM {t} x WHERE x.id = y.id AND a > 190)",
    "SELECT id k, a v FROM {t} x WHERE {n} EXISTS (SELECT 1 FROM {u} y WHERE x.id = y.id AND y.a > 198)",
    "SELECT id k, a v FROM {t} WHERE a > (SELECT median(f) FROM {u})",
]
FAULTS = ["kill owner", "pause owner", "stop owner", "cut owner from nodes"]
TABLES = ["meters", "turbines", "bare"]
CHOICES = {
    "t": TABLES,
    "u": TABLES,
    "s": ["assets", "few"],
    "k": ["id", "id", "site"],
    "j": ["", "LEFT", "RIGHT", "FULL"],
    "n": ["", "NOT"],
    "w": [
        "",
        "",
        "WHERE a + f > 90",
        "WHERE site <> 's1'",
        "WHERE id > 'd2' OR id IS NULL",
    ],
}


def readings(devices: int, times: int, random: Any) -> Any:
    """Some series lack a tag, and some devices have been at two sites."""
    device, tick = np.divmod(np.arange(devices * times), times)
    site = device % 11 + (device % 50 == 7) * (tick % 2)
    columns = {
        "time": pa.array((EPOCH + tick * 10) * 10**9, "timestamp[ns]"),
        "site": pa.array(np.char.add("s", site.astype(str)), mask=device % 97 == 13),
        "id": pa.array(np.char.add("d", device.astype(str)), mask=device < 3),
        "a": random.integers(0, 200, len(tick)),
        "f": pa.array(
            random.integers(-800, 800, len(tick)) / 8,
            mask=random.random(len(tick)) < 0.1,
        ),
    }
    return pa.table(columns)


def fill(oracle: Any) -> None:
    random = np.random.default_rng(1)
    bare = readings(220_000, 3, random).slice(12)
    tables = [
        readings(150_000, 6, random),
        readings(200, 4_000, random),
        bare.drop_columns("site"),
    ]
    for name, rows in zip(TABLES, tables):
        oracle.from_arrow(rows).create(name)
        tags = ",".join(it for it in ways.TAGS if it in rows.column_names)
        for start in range(0, len(rows), 50_000):
            body = pa.BufferOutputStream()
            with pa.ipc.new_stream(body, rows.schema) as stream:
                stream.write_table(rows.slice(start, 50_000))
            path = f"/api/v3/write_table?db=plant&table={name}&tags={tags}"
            while (
                reply := call(HTTP_PORT, "POST", path, body.getvalue().to_pybytes())
            ).status != 204:
                assert reply.status >= 503, reply
    for name, numbers in [
        ("assets", range(100, 350_000, 3)),
        ("few", range(0, 400, 7)),
    ]:
        made = f"CREATE TABLE {name} (id TEXT PRIMARY KEY, other TEXT, kind TEXT, n BIGINT)"
        reply = call(HTTP_PORT, "POST", "/api/v3/query_sql", {"db": "plant", "q": made})
        assert reply.status == 200, reply
        names = ["id", "other", "kind", "n"]
        rows = [
            [f"d{n}", f"d{n + 1}" if n % 5 else [None, ""][n % 2], f"k{n % 4}", n % 9]
            for n in numbers
        ]
        oracle.from_arrow(pa.table(list(map(list, zip(*rows))), names=names)).create(
            name
        )
        lines = "\n".join(map(json.dumps, [names, *rows])).encode()
        reply = call(HTTP_PORT, "POST", f"/api/v3/rows?db=plant&table={name}", lines)
        assert reply.status < 300, reply


def ask(oracle: Any, client: Client) -> str:
    pick = client.random
    rows = pick.choice(SHAPES).format(
        **{key: pick.choice(it) for key, it in CHOICES.items()}
    )
    figures = "count(*) n, count(k) ks, count(v) vs, sum(v) v, sum(v * length(k)) mixed, min(k) k"
    sql = f"SELECT {figures} FROM ({rows})"
    if "bare" in sql and "site" in sql:
        return ask(oracle, client)
    reply = query(client.port(), "plant", sql)
    if reply.status in (0, 503):
        time.sleep(0.2)
        return f"status {reply.status}"
    if reply.status != 200:
        print(reply.status, reply.text[:200], rows, flush=True)
        return f"status {reply.status}"
    cursor = oracle.cursor().execute(sql)
    want = plain([dict(zip((it[0] for it in cursor.description), cursor.fetchone()))])
    if want != plain(reply.json()):
        print("WRONG", sql, want, plain(reply.json()), sep="\n    ", flush=True)
        return "wrong"
    return "right"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--new", type=Path, required=True)
    parser.add_argument(
        "--seconds", type=float, default=40, help="in each of three orders"
    )
    parser.add_argument("--query-nodes", type=int, default=0)
    parser.add_argument("--seed", type=int, default=1)
    flags = parser.parse_args()
    flags.folder.mkdir(parents=True)
    settings = {"WINDLASS_SPLIT_ABOVE": "100000", "WINDLASS_BALANCE_INTERVAL": "1s"}
    rig, pick = Rig(flags.folder.resolve(), settings), random.Random(flags.seed)
    oracle, outcomes = duckdb.connect(config={"threads": 2}), Counter[str]()
    try:
        rig.found(flags.new, 4, flags.query_nodes, "--share-every-scan")
        fill(oracle)
        client = Client(Plan(rig.folder, len(rig.nodes), flags.seed, True, 0), "asker")
        for tag in pick.sample(["", "id", "site"], 3):
            call(
                HTTP_PORT,
                "PUT",
                "/api/v3/configure/database/partition",
                {"db": "plant", "tag": tag},
            )
            with ThreadPoolExecutor(1) as pool:
                striking = pool.submit(
                    upheaval.faults,
                    rig,
                    flags.seconds,
                    random.Random(pick.random()),
                    FAULTS,
                )
                while not striking.done():
                    outcomes[ask(oracle, client)] += 1
                striking.result()
            metrics = "".join(
                call(node.port, "GET", "/metrics").text for node in rig.nodes
            )
            lent = sum(
                map(
                    int,
                    re.findall(
                        r"^windlass_sql_lent_parts_total (\d+)", metrics, re.MULTILINE
                    ),
                )
            )
            print(
                f"by {tag or 'hash'}: {dict(outcomes)}; running nodes have lent {lent} parts"
            )
    finally:
        rig.close()
    sys.exit(bool(outcomes["wrong"]))


if __name__ == "__main__":
    main()
