"""A heavy and uneven load, whose queries are compared with DuckDB's answers over the record."""

from __future__ import annotations

import itertools
import math
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from typing import Any

import duckdb
import numpy as np
import pyarrow as pa
import ways
from cells import EPOCH
from record import Op, Verdict, of, saved

from client import Client, call, query, stamp

DEVICES, BATCH = 16_000, 2_000
NUMBERS = np.arange(DEVICES)
# Site 0 has a quarter of the devices, and site 15 few.
SITE_OF = (NUMBERS * 7919 % DEVICES) ** 2 * 16 // DEVICES**2
SITES = pa.array([f"s{site}" for site in SITE_OF])
IDS = pa.array([f"{n * 0x9E3779B97F4A7C15 % 2**48:012x}" for n in range(DEVICES)])
LIGHT = {
    "by time": "SELECT time, count(*) n, sum(a) a, sum(f) f, max(g) g, sum(c) c FROM {t} WHERE {w} GROUP BY time",
    "device": "SELECT time, a, f, g, c FROM {t} WHERE {w} AND id = '{id}'",
    "site": "SELECT count(*) n, sum(a) a, min(g) g FROM {t} WHERE {w} AND site = 's3' AND a > 100",
}
HEAVY = LIGHT | {
    "window": "SELECT site, count(d) n, sum(abs(d)) d, sum(f) f, sum(c) c FROM (SELECT site, f, c, a - lag(a) OVER (PARTITION BY site, id ORDER BY time) d FROM {t} WHERE {w}) GROUP BY site",
    "median": "SELECT count(*) n, sum(m) m, sum(k) k FROM (SELECT id, median(f) m, count(DISTINCT a) k FROM {t} WHERE {w} GROUP BY id)",
    "top": "SELECT id, time, g, a FROM {t} WHERE {w} AND g IS NOT NULL ORDER BY g / 2 + a DESC LIMIT 5",
    "join": "SELECT count(*) n, sum(x.a - y.c) d FROM (SELECT * FROM {t} WHERE {w}) x JOIN (SELECT * FROM {t} WHERE {w} AND f > 9) y ON x.id = y.id AND x.time = y.time",
    "rollup": "SELECT site, count(a) n, sum(a) a, max(f) f FROM {r} WHERE {w} GROUP BY site",
}


def noise(ticks: Any, devices: Any, salt: int) -> Any:
    mixed = (ticks * DEVICES + devices).astype(np.uint64) * np.uint64(2 * salt + 1)
    for factor in (0x9E3779B97F4A7C15, 0xBF58476D1CE4E5B9):
        mixed = (mixed ^ mixed >> np.uint64(29)) * np.uint64(factor)
    return mixed.view(np.int64)


def columns(ticks: Any, devices: Any, version: Any) -> dict[str, Any]:
    """Only `a` depends on the version. Sums of `f` are exact, in any order."""
    wide = noise(ticks, devices, 1)
    return {
        "time": pa.array((EPOCH + ticks) * 10**9, "timestamp[ns]"),
        "site": SITES.take(devices),
        "id": IDS.take(devices),
        "a": (wide >> 20) % 200 + (wide >> 30) % 997 // 996 * 10**9 + version * 1000,
        "f": (noise(ticks, devices, 2) >> 20) % 4000 / 8 - 100,
        "g": wide,
        "c": ticks * (devices % 7),
    }


def send(client: Client, db: str, table: str, job: tuple[int, int, int]) -> None:
    """Sends a batch until it is acknowledged. A later version has only the field `a`."""
    tick, first, version = job
    rows = pa.table(columns(np.full(BATCH, tick), NUMBERS[first:][:BATCH], version))
    rows = rows.select(range(4)) if version else rows
    while True:
        way = client.random.choice(
            list(ways.ALL if client.all_new() and tick else ways.OLD)
        )
        start = time.monotonic()
        reply = ways.ALL[way](client.port(), db, table, rows)
        facts = {
            "table": table,
            "first": tick,
            "last": tick,
            "device": first,
            "way": way,
        }
        client.add("batch", start, **facts, version=version, **reply.facts())
        if reply.status == 204:
            return
        time.sleep(0.3)


def erase(client: Client, db: str, table: str, first: int, last: int) -> None:
    site = client.random.randrange(16)
    body = {"db": db, "table": table, "tags": {"site": f"s{site}"}}
    span = {"start": f"{stamp(EPOCH + first)}Z", "stop": f"{stamp(EPOCH + last + 1)}Z"}
    while True:
        final, start = {"now": client.random.random() < 0.3}, time.monotonic()
        reply = call(client.port(), "POST", "/api/v3/delete", body | span | final)
        facts = {"table": table, "first": first, "last": last, "site": site}
        client.add("erase", start, **facts, **reply.facts())
        if 200 <= reply.status < 300:
            return
        time.sleep(0.3)


def text(op: Op, table: str, rollup: str) -> str:
    first, stop = stamp(EPOCH + op["first"]), stamp(EPOCH + op["last"] + 1)
    where = f"time >= '{first}' AND time < '{stop}'"
    return HEAVY[op["shape"]].format(t=table, r=rollup, w=where, id=IDS[op["device"]])


def ask(client: Client, db: str, table: str, shape: str, first: int, last: int) -> None:
    facts = {"table": table, "shape": shape, "first": first, "last": last}
    facts["device"] = client.random.randrange(DEVICES)
    start = time.monotonic()
    reply = query(client.port(), db, text(facts, table, f"ten.{table}"))
    client.add("ask", start, **facts, found=reply.json(), **reply.facts())


def drive(client: Client, db: str, table: str, phase: float) -> None:
    pick, done = client.random, 0

    def analyse() -> None:
        while client.running():
            if (stop := (done - 8) // 10 * 10) > 0:
                first = pick.choice([0, pick.randrange(stop) // 10 * 10])
                ask(client, db, table, pick.choice(list(HEAVY)), first, stop - 1)
            time.sleep(pick.uniform(1, 5))

    analyst = threading.Thread(target=analyse)
    analyst.start()
    with ThreadPoolExecutor(4) as pool:
        for done in itertools.count():
            if not client.running():
                break
            start, recent = time.monotonic(), max(0, done - 7)
            jobs = [(done, first, 0) for first in range(0, DEVICES, BATCH)]
            list(pool.map(lambda job: send(client, db, table, job), jobs))
            oldest = 0 if pick.random() < 0.2 else recent
            tick, first = pick.randint(oldest, done), pick.randrange(0, DEVICES, BATCH)
            send(client, db, table, (tick, first, done + 1))
            if done == 0:
                rollup = {"db": db, "name": "ten", "every": "10s"}
                call(client.port(), "POST", "/api/v3/configure/rollup", rollup)
            if pick.random() < 0.1:
                erase(client, db, table, pick.randint(max(0, tick - 3), tick), tick)
            ask(client, db, table, pick.choice(list(LIGHT)), recent, done)
            # Half a minute of load and half a minute of a tenth, so shards split and merge.
            busy = math.sin(start / 10 + phase) > 0
            period = DEVICES / client.plan.rows_a_second * (1 if busy else 10)
            time.sleep(max(0, start + min(period, 4) - time.monotonic()))
    analyst.join()


def plain(rows: Any) -> list[str]:
    def cell(found: Any) -> Any:
        if isinstance(found, datetime):
            return found.isoformat()
        return found if isinstance(found, str) or found != int(found) else int(found)

    cells = [{k: cell(v) for k, v in row.items() if v is not None} for row in rows]
    return sorted(repr(sorted(row.items())) for row in cells)


def expected(op: Op, version: Any, whole: Any) -> list[str]:
    ticks, devices = np.nonzero(version[op["first"] : op["last"] + 1] >= 0)
    ticks += op["first"]
    data = columns(ticks, devices, version[ticks, devices])
    for field in "fgc":
        data[field] = pa.array(data[field], mask=~whole[ticks, devices])
    with duckdb.connect(config={"threads": 2}) as oracle:
        oracle.register("model", pa.table(data))
        cursor = oracle.execute(text(op, "model", "model"))
        names = [column[0] for column in cursor.description]
        return plain(dict(zip(names, row)) for row in cursor.fetchall())


def check(ops: list[Op], verdict: Verdict) -> None:
    for table in sorted({op["table"] for op in of(ops, "batch")}):
        mine = [op for op in of(ops, "batch", "erase", "ask") if op["table"] == table]
        # A change is in doubt from its first attempt until it is acknowledged.
        changes, begun = [], dict[str, float]()
        for op in of(mine, "batch", "erase"):
            key = repr(
                [op.get(it) for it in ("first", "last", "device", "version", "site")]
            )
            begun.setdefault(key, op["start"])
            if saved(op):
                changes.append(op | {"start": begun.pop(key)})
        shape = (max(op["last"] for op in mine) + 1, DEVICES)
        version, whole = np.full(shape, -1), np.zeros(shape, bool)
        asks = [op for op in of(mine, "ask") if saved(op)]
        steps = [(op["end"], op) for op in changes] + [(op["start"], op) for op in asks]
        for _, op in sorted(steps, key=lambda step: step[0]):
            ticks = slice(op["first"], op["last"] + 1)
            if op["kind"] == "batch":
                devices = slice(op["device"], op["device"] + BATCH)
                version[ticks, devices] = op["version"]
                whole[ticks, devices] |= op["version"] == 0
                verdict.checked["bulk rows written"] += BATCH
            elif op["kind"] == "erase":
                version[ticks, SITE_OF == op["site"]] = -1
                whole[ticks, SITE_OF == op["site"]] = False
            elif any(
                it["start"] < op["end"] and op["start"] < it["end"]
                for it in changes
                if it["first"] <= op["last"] and op["first"] <= it["last"]
            ):
                verdict.checked["bulk answers beside a change, not judged"] += 1
            else:
                verdict.checked["bulk answers"] += 1
                want, got = set(expected(op, version, whole)), plain(op["found"])
                if sorted(want) != got:
                    told = {key: it for key, it in op.items() if key != "found"}
                    odd = f"lacks {sorted(want - set(got))[:2]}, has {sorted(set(got) - want)[:2]}"
                    verdict.fail("wrong answer", f"{told} {odd}")
