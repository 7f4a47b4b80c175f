"""Historian arithmetic equals a plain computation over the same points, however those are stored and whoever owns them.

WINDLASS_SEEDS and WINDLASS_QUERIES make the run longer.
"""

import bisect
import functools
import math
import os
import random
import re
import time
from collections.abc import Callable, Hashable
from datetime import UTC, datetime
from pathlib import Path
from typing import Any
from zoneinfo import ZoneInfo

import pytest
from historian_model import CELL, Call, answer
from local_cluster import TIMEOUT_S, Cluster, joined, started

SEEDS = int(os.environ.get("WINDLASS_SEEDS", "2"))
QUERIES = int(os.environ.get("WINDLASS_QUERIES", "150")) // 6
HOUR, DAY = 3600, 86_400
OSLO = ZoneInfo("Europe/Oslo")
# Midnights in UTC, a day before Oslo's clocks go forward and a day before they go back.
BEGINNINGS = [1_743_206_400, 1_761_350_400]
LENGTH = 3 * DAY
NUMBERS = ["kwh", "kwh", "pulses", "kw", "set_point"]
STATES: dict[str, list[Any]] = {
    "state": ["run", "stop"],
    "brake": [True, False],
    "set_point": [0, 2400],
}
PAGE = Path(__file__).parents[2] / "docs/use/historian.md"


def stamp(seconds: int) -> str:
    return datetime.fromtimestamp(seconds, UTC).strftime("%Y-%m-%dT%H:%M:%SZ")


def spell(value: Any) -> str:
    if isinstance(value, str):
        return f'"{value}"'
    return f"{value}i" if type(value) is int else str(value)


@functools.cache
def local(cell: int) -> datetime:
    return datetime.fromtimestamp(cell * CELL, OSLO)


def local_day(at: int) -> int:
    return int(local(at // CELL).replace(hour=0, minute=0, fold=0).timestamp())


def epoch(bucket: str) -> str:
    return f"to_unixtime({bucket})"


IN_OSLO = "tz(time, 'Europe/Oslo')"
# Each in SQL, and as a function of seconds.
BUCKETS: list[tuple[str, Callable[[int], Hashable]]] = [
    ("", lambda at: None),
    ("", lambda at: None),
    ("date_bin(interval '10 minutes', time)", lambda at: stamp(at - at % 600)[:-1]),
    ("date_trunc('hour', time)", lambda at: stamp(at - at % HOUR)[:-1]),
    ("date_bin(interval '1 day', time)", lambda at: stamp(at - at % DAY)[:-1]),
    (
        epoch("date_bin(interval '70 minutes', time, '1970-01-01T00:20:00Z')"),
        lambda at: at - (at - 1200) % 4200,
    ),
    (epoch(f"date_bin_wallclock(interval '1 day', {IN_OSLO})"), local_day),
    (f"date_part('hour', {IN_OSLO})", lambda at: local(at // CELL).hour),
    ("date_trunc('month', time)", lambda at: stamp(at)[:8] + "01T00:00:00"),
]
# A rollup can give none of these.
OTHER_BUCKETS: list[tuple[str, Callable[[int], Hashable]]] = [
    ("time::date", lambda at: stamp(at)[:10]),
    ("to_char(time, '%d %H')", lambda at: stamp(at)[8:13].replace("T", " ")),
    (
        epoch("date_bin(interval '1 hour', time + interval '7 minutes')"),
        lambda at: (at + 420) // HOUR * HOUR,
    ),
]


AS_ONE_SERIES = "(SELECT DISTINCT * EXCEPT (port) FROM t)"


class Farm:
    """Devices that report often, seldom or on change, with outages, absent fields, dips and restarts."""

    def __init__(self, cluster: Cluster, db: str, seed: int) -> None:
        self.cluster, self.db, self.random = cluster, db, random.Random(seed)
        self.begin = BEGINNINGS[seed % 2]
        self.rows: dict[Hashable, dict[int, dict[str, Any]]] = {}
        # Not written yet: a device, a second and the fields.
        self.waiting = [
            row
            for device, step, length in [
                ("fast", 20, LENGTH),
                ("moved", 200, LENGTH),
                ("slow", 9000, LENGTH),
                ("gone", 300, LENGTH // 5),
                (None, 1500, LENGTH),
            ]
            for row in self.history(device, step, length)
        ]
        self.random.shuffle(self.waiting)

    def history(
        self, device: str | None, step: int, length: int
    ) -> list[tuple[str | None, int, dict[str, Any]]]:
        pick, rows = self.random, []
        at, kwh, state, set_point = self.begin, 1e6, "run", 2400.0
        while (at := at + pick.randint(1, step * 2)) < self.begin + length:
            at += pick.randrange(4 * HOUR) if pick.random() < step / 20_000 else 0
            event = pick.random() / min(step, 300) * 20_000
            kwh += pick.randint(0, 80) / 8
            kwh = 3.0 if event < 0.5 else kwh - 10.125 if event < 3 < kwh / 99 else kwh
            if pick.random() < min(step, 2000) / 5000:
                state, set_point = pick.choice(
                    [("run", 2400.0), ("run", 1200.0), ("stop", 0.0), ("idle", 0.0)]
                )
            fields = {
                "kwh": kwh,
                "pulses": (at - self.begin) % 50_000,
                "kw": pick.randint(-200, 9000) / 4,
                "set_point": set_point,
                "state": state,
                "brake": state == "stop",
            }
            kept = {k: v for k, v in fields.items() if pick.random() < 0.8}
            rows.append((device, at, kept or fields))
        return rows

    def write(self, share: float) -> None:
        """Writes that share of the rows that are left, from anywhere in time."""
        count, lines = round(len(self.waiting) * share), []
        for device, at, fields in self.waiting[:count]:
            self.rows.setdefault(device, {})[at] = fields
            # One device goes back and forth between two series.
            port = at // 1000 % 2 if device == "moved" else 0
            tags = (f",id={device}" if device else "") + f",port={port}"
            values = ",".join(f"{k}={spell(v)}" for k, v in fields.items())
            lines.append(f"t{tags} {values} {at * 10**9}")
        del self.waiting[:count]
        self.cluster.write(self.db, "\n".join(lines))

    def rows_of(self, sql: str) -> list[dict[str, Any]]:
        reply = self.cluster.sql(self.db, sql)
        assert reply.status == 200, f"{sql}: {reply.body!r}"
        return list(reply.json())

    def wait_for(self, segments: str, are_there: bool) -> None:
        deadline = time.monotonic() + TIMEOUT_S
        while are_there != bool(
            self.rows_of(f"SELECT 1 FROM system.segments WHERE {segments}")
        ):
            assert time.monotonic() < deadline, segments
            time.sleep(0.1)

    def compare(self, table: str = "t", has_expired: bool = False) -> int:
        """Returns how many queries were answered. Only a rollup whose raw rows have expired may refuse one."""
        pick, answered, is_raw = self.random, 0, table == "t"
        for _ in range(QUERIES):
            count = 1 if has_expired else pick.randint(1, 3)
            calls = [Call.any(pick, NUMBERS, STATES) for _ in range(count)]
            key, bucket = pick.choice(BUCKETS + (OTHER_BUCKETS if is_raw else []))
            unit = pick.choice([1, HOUR]) if is_raw else 600
            ends = pick.sample(range(-HOUR, LENGTH + 9 * HOUR, unit), 2)
            start: int | None = self.begin + min(ends)
            stop: int | None = self.begin + max(ends)
            # A rollup takes buckets in a zone only with a start.
            if pick.random() < 0.3 and (is_raw or "Oslo" not in key):
                start, stop = None, pick.choice([None, stop])
            terms = ["true"]
            terms += [f"time >= '{stamp(start)}'"] if start else []
            terms += [f"time < '{stamp(stop)}'"] if stop else []
            rows, source = self.rows, table
            if pick.random() < 0.5:
                only = pick.choice(["fast", "slow", "gone"])
                terms.append(pick.choice(["id = '{}'", "id ~ '^{}'"]).format(only))
                rows = {only: rows[only]}
                if is_raw and pick.random() < 0.3:
                    source += (
                        " JOIN (VALUES ('0'), ('1')) AS ports(name) ON port = name"
                    )
            columns = ["id", f"{key or 'NULL'} AS bucket", "count(*) AS n"]
            columns += [f"{call.sql()} AS c{n}" for n, call in enumerate(calls)]
            readings = [(source, terms, rows)]
            if "moved" in rows:
                # Its series overlap, so it is followed only where the query makes one of them.
                others = {name: own for name, own in rows.items() if name != "moved"}
                readings = [(source, [*terms, "id IS DISTINCT FROM 'moved'"], others)]
                readings += [(AS_ONE_SERIES, terms, rows)] if is_raw else []
            for source, terms, rows in readings:
                sql = (
                    f"SELECT {', '.join(columns)} FROM {source} WHERE {' AND '.join(terms)} "
                    f"GROUP BY id{', bucket' if key else ''}"
                )
                reply = self.cluster.sql(self.db, sql)
                if has_expired and b"which have expired" in reply.body:
                    assert reply.status == 400
                    break
                assert reply.status == 200, f"{sql}: {reply.body!r}"
                got = {(row.get("id"), row.get("bucket")): row for row in reply.json()}
                wanted = answer(rows, calls, bucket, start, stop)
                assert (len(reply.json()), got.keys()) == (
                    len(wanted),
                    wanted.keys(),
                ), sql
                for group, values in wanted.items():
                    names = ["n", *(f"c{n}" for n in range(count))]
                    ours = [got[group].get(name) for name in names]
                    assert all(map(close, ours, values)), (
                        f"{sql}: {group}: {ours} {values}"
                    )
            else:
                answered += 1
        return answered


def close(ours: float | None, wanted: float | None) -> bool:
    if ours is None or wanted is None:
        return ours is wanted
    return math.isclose(ours, wanted, rel_tol=1e-9, abs_tol=1e-6)


def through_every_stage(farm: Farm) -> None:
    cluster, db = farm.cluster, farm.db
    farm.write(0.6)
    farm.compare()
    cluster.on_every_node("/api/node/flush")
    farm.write(0.8)
    farm.compare()
    cluster.configure(
        "POST", "/api/v3/configure/rollup", db=db, name="ten", every="10min"
    )
    cluster.on_every_node("/api/node/compact")
    cluster.on_every_node("/api/node/flush")
    farm.wait_for("rollup = 'ten'", True)
    farm.write(1)
    farm.compare()
    farm.compare("ten.t")
    target = "/api/v3/configure/database"
    cluster.configure("PUT", target, db=db, retention_period="1h", now=True)
    assert farm.compare("ten.t", has_expired=True) > 0


@pytest.mark.parametrize("seed", range(SEEDS))
def test_courses_are_those_of_the_points(cluster: Cluster, db: str, seed: int) -> None:
    through_every_stage(Farm(cluster, db, seed))


def test_owners_of_a_past_release_give_the_same() -> None:
    binary = os.environ.get("WINDLASS_PREVIOUS_BINARY")
    if not binary:
        pytest.skip("WINDLASS_PREVIOUS_BINARY is not set")
    flags = ["--split-above", "1", "--balance-interval", "300ms"]
    with started(*flags, nodes=2, binary=binary) as cluster:
        farm = Farm(cluster, "db", 7)
        farm.write(0.5)
        with joined(cluster):
            through_every_stage(farm)


@pytest.mark.parametrize("seed", range(SEEDS))
def test_latest_values_tolerances_and_filled_gaps(
    cluster: Cluster, db: str, seed: int
) -> None:
    farm = Farm(cluster, db, seed)
    farm.write(0.7)
    cluster.on_every_node("/api/node/flush")
    farm.write(1)
    del farm.rows["moved"], farm.rows[None]
    steady = "id IN ('fast', 'slow', 'gone')"

    newest = {
        (device, field): (value, stamp(at)[:-1])
        for device, rows in farm.rows.items()
        for at in sorted(rows)
        for field, value in rows[at].items()
    }
    for row in farm.rows_of(f"SELECT * FROM latest('t') WHERE {steady}"):
        own = {k[1]: v[0] for k, v in newest.items() if k[0] == row["id"]}
        heard = stamp(max(farm.rows[row["id"]]))[:-1]
        assert row == {"id": row["id"], "port": "0", "time": heard, **own}
    by_field = f"SELECT id, field, value, text, time FROM latest('t') WHERE {steady}"
    assert newest == {
        (row["id"], row["field"]): (row.get("value", row["text"]), row["time"])
        for row in farm.rows_of(by_field)
    }

    right = sorted(farm.rows["gone"])
    for sign in (">=", "<"):
        tolerance, wanted = farm.random.randint(50, 400), {}
        for at in farm.rows["fast"]:
            near = right[max(bisect.bisect(right, at) - (sign == ">="), 0) :][:1]
            is_on_side = near and (near[0] <= at) == (sign == ">=")
            is_near = is_on_side and abs(near[0] - at) <= tolerance
            wanted[at] = near[0] if is_near else None
        matches = farm.rows_of(
            "SELECT to_unixtime(a.time) AS own, to_unixtime(b.time) AS other FROM t a "
            f"ASOF JOIN (SELECT * FROM t WHERE id = 'gone') b MATCH_CONDITION (a.time {sign} b.time) "
            f"ON a.port = b.port TOLERANCE interval '{tolerance} seconds' WHERE a.id = 'fast'"
        )
        assert {row["own"]: row.get("other") for row in matches} == wanted

    limit, peaks = farm.random.randint(2, 6) * HOUR, dict[int, float]()
    for at, row in farm.rows["slow"].items():
        if "kw" in row:
            peaks[at - at % HOUR] = max(row["kw"], peaks.get(at - at % HOUR, -math.inf))
    option = f"max(kw), max_gap => interval '{limit} seconds'"
    for row in farm.rows_of(
        f"SELECT to_unixtime(date_bin_gapfill(interval '1 hour', time)) AS at, locf({option}) AS held, "
        f"interpolate({option}) AS line FROM t WHERE id = 'slow' GROUP BY date_bin_gapfill(interval '1 hour', time)"
    ):
        at = row["at"]
        low = max((it for it in peaks if it <= at), default=-DAY)
        high = min((it for it in peaks if it >= at), default=2**40)
        assert row.get("held") == (peaks[low] if at - low <= limit else None)
        line = None
        if high - low <= limit:
            rise = (peaks[high] - peaks[low]) / max(high - low, 1)
            line = peaks[low] + rise * (at - low)
        assert close(row.get("line"), line)


def test_the_recipes_give_what_the_page_shows(cluster: Cluster, db: str) -> None:
    blocks = re.findall(r"```(\w+)\n(.*?)```", PAGE.read_text(), re.DOTALL)
    target = f"/api/v3/write_lp?db={db}&precision=s"
    assert cluster.call("POST", target, blocks[0][1].encode()).status == 204
    assert [kind for kind, _ in blocks[1:]] == ["sql", "csv"] * (len(blocks) // 2)
    for (_, sql), (_, shown) in zip(blocks[1::2], blocks[2::2], strict=True):
        assert cluster.sql(db, sql, "csv").body.decode() == shown, sql
