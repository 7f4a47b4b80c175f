"""A seeded fleet in DuckDB, the lines that write it, and questions about all of it.

`m` has many meters with few readings, `lone` such meters with no tag but `id`, and `t` few turbines with many readings.
Every value is a multiple of a quarter, so sums are exact.
"""

import random
import re
from collections.abc import Iterator
from datetime import UTC, datetime
from typing import Any

import duckdb
from local_cluster import START_NS

METERS, READINGS, TURBINES, SAMPLES = 50_000, 4, 12, 12_000
STEP_S = {"m": 1800, "lone": 1800, "t": 10}
LINES_PER_WRITE = 20_000
# Some meters have no asset, and some assets no meter. The note makes this side too large for a small node to hold.
ASSETS = (
    "SELECT 'd' || (value + 500) AS id, CASE WHEN value % 11 > 0 THEN 'p' || (value % 7) END AS supplier, value % 5 AS code, "
    f"repeat('n' || value, 40) AS note FROM range({METERS}) AS r(value)"
)


def moment(seconds: int) -> str:
    return datetime.fromtimestamp(START_NS // 10**9 + seconds, UTC).strftime("%F %T")


def with_oracle(sql: str) -> tuple[str, str]:
    """A question for Windlass, and the same for DuckDB."""
    return sql, sql.replace("date_bin", "time_bucket")


class Fleet:
    def __init__(self, seed: int, meters: int = METERS, samples: int = SAMPLES) -> None:
        self.meters, self.samples = meters, samples
        self.random = random.Random(seed)
        self.duck: Any = duckdb.connect(
            config={"autoinstall_known_extensions": False, "threads": 1}
        )
        self.duck.execute(f"CREATE TABLE asset AS {ASSETS}")
        for table in STEP_S:
            self.duck.execute(
                f"CREATE TABLE {table} (id TEXT, site TEXT, time TIMESTAMP, kwh DOUBLE, v DOUBLE, code BIGINT, PRIMARY KEY (id, time))"
            )

    def write(self, percent: int) -> Iterator[str]:
        """That share of all devices and times, in no order. So rows come late, and some overwrite a part of another."""
        for table, devices, steps in (
            ("m", self.meters, READINGS),
            ("lone", self.meters, 2),
            ("t", TURBINES, self.samples),
        ):
            salt = self.random.randrange(1 << 30)
            draw = [f"hash(n, {salt + index})" for index in range(7)]
            device, step = f"(n % {devices})", f"(n // {devices})"
            has_site = "false" if table == "lone" else f"{device} % 13 > 0"
            self.duck.execute(
                f"CREATE OR REPLACE TABLE fresh AS SELECT 'd' || {device} AS id, CASE WHEN {has_site} THEN 's' || {device} % 6 END AS site, "
                f"make_timestamp({START_NS // 1000} + {step} * {STEP_S[table] * 10**6}) AS time, "
                f"CASE WHEN {draw[0]} % 9 > 0 THEN (1000 + {step} * 8 + {draw[1]} % 16 / 4)::DOUBLE END AS kwh, "
                f"CASE WHEN {draw[2]} % 5 > 0 THEN ({draw[3]} % 400 / 4)::DOUBLE END AS v, ({draw[4]} % 5)::BIGINT AS code "
                f"FROM range({devices * steps}) AS r(n) WHERE {draw[5]} % 100 < {percent} ORDER BY {draw[6]}"
            )
            self.duck.execute(
                f"INSERT INTO {table} FROM fresh ON CONFLICT DO UPDATE SET "
                "kwh = coalesce(excluded.kwh, kwh), v = coalesce(excluded.v, v), code = excluded.code"
            )
            lines = self.duck.execute(
                f"SELECT concat('{table},id=', id, ',site=' || site, ' code=', code, 'i', ',kwh=' || kwh, ',v=' || v, ' ', epoch_ns(time)) FROM fresh"
            )
            while some := lines.fetchmany(LINES_PER_WRITE):
                yield "\n".join(line for (line,) in some)

    def delete(self, table: str) -> dict[str, object]:
        """Deletes a stretch of one site's rows, and returns the request."""
        site, first = f"s{self.random.randrange(6)}", self.random.randrange(3600)
        start, stop = moment(first), moment(first + self.random.randrange(1800, 40_000))
        self.duck.execute(
            f"DELETE FROM {table} WHERE site = '{site}' AND time >= '{start}' AND time < '{stop}'"
        )
        start, stop = (f"{end.replace(' ', 'T')}Z" for end in (start, stop))
        return {"table": table, "start": start, "stop": stop, "tags": {"site": site}}

    def questions(self) -> list[tuple[str, str]]:
        """One of each kind, for Windlass and for DuckDB."""
        return [*map(with_oracle, self.joins() + self.spread()), *self.by_meter()]

    def joins(self) -> list[str]:
        pick = self.random.choice

        def join(one: str, other: str) -> str:
            left, right = self.random.sample([one, other], 2)
            return f"{left} {pick(['INNER', 'LEFT', 'RIGHT', 'FULL'])} JOIN {right}"

        on = pick(["", "AND m.code <> a.code", "AND m.code = a.code"])
        both = "(SELECT id, v FROM m UNION ALL SELECT id, v FROM t) AS m"
        ranked = (
            "(SELECT id, v, row_number() OVER (ORDER BY id, time) AS n FROM m) AS m"
        )
        listed = pick(["id FROM asset", "nullif(id, 'd777') FROM asset", "id FROM t"])
        return [
            f"SELECT supplier, time, count(*), sum(v) FROM {join('m', 'asset a')} ON m.id = a.id {on} GROUP BY 1, 2",
            f"SELECT site, count(*), count(v), sum(length(note || m.id)) FROM {join('m', 'asset a')} ON m.id = a.id {on} GROUP BY 1",
            f"SELECT supplier, count(*), sum(v) FROM {join(both, 'asset a')} ON m.id = a.id GROUP BY 1",
            f"SELECT n, v, length(note || m.id) FROM asset a JOIN {ranked} ON m.id = a.id ORDER BY n LIMIT 5000",
            f"SELECT a.code, count(*), sum(a.v - b.v) FROM {join('m a', 'm b')} ON a.id = b.id AND a.time = b.time + interval '30 minutes' GROUP BY 1",
            f"SELECT site, count(*), sum(v) FROM m WHERE id {pick(['', 'NOT'])} IN (SELECT {listed}) GROUP BY 1",
            f"SELECT site, count(*) FROM m WHERE {pick(['', 'NOT'])} EXISTS (SELECT 1 FROM asset a WHERE a.id = m.id AND length(note) > m.v + 200) GROUP BY 1",
        ]

    def spread(self) -> list[str]:
        """Those that are divided among threads or nodes."""
        since = f"time >= '{moment(self.random.randrange(20_000))}'"
        width = self.random.choice([2, 4, 8])
        return [
            f"SELECT floor(v / {width}), avg(kwh), count(*) FROM t WHERE {since} GROUP BY 1",
            f"SELECT site, count(DISTINCT v), sum(v * kwh) FROM t WHERE {since} GROUP BY 1",
            f"SELECT id, time, v * kwh AS p FROM t WHERE v > {width} ORDER BY p DESC NULLS LAST, id, time LIMIT 20",
            "SELECT id, max(v - p), count(p) FROM (SELECT id, v, lag(v) OVER (PARTITION BY id ORDER BY time) AS p FROM t) GROUP BY 1",
            f"SELECT time, quantile_cont(v, 1 - 1.0 / {width}) FROM m GROUP BY 1",
        ]

    def striped(self) -> list[tuple[str, str]]:
        """Those of so many series that they are divided by their places, and whose parts other nodes run."""
        pick, questions = self.random.choice, []
        for table in ("m", "lone"):
            sides = self.random.sample([f"{table} m", "asset a"], 2)
            join = f" {pick(['INNER', 'LEFT', 'RIGHT', 'FULL'])} JOIN ".join(sides)
            steps = f"(SELECT id, code, v - lag(v) OVER (PARTITION BY id ORDER BY time) AS step FROM {table})"
            questions += [
                f"SELECT supplier, count(*), count(m.id), sum(v) FROM {join} ON m.id = a.id GROUP BY 1",
                f"SELECT code, max(step), sum(step), count(*) FROM {steps} GROUP BY 1",
                f"SELECT id, step FROM {steps} WHERE step > {pick([80, 90])}",
                f"SELECT id, sum(v) AS e FROM {table} GROUP BY id ORDER BY e DESC NULLS LAST, id LIMIT 20",
                f"SELECT code, median(v * kwh), count(DISTINCT v * code) FROM {table} GROUP BY 1",
            ]
        hour = pick(["'1 hour'", "'20 minutes'"])
        questions += [
            "SELECT m.code, count(*), sum(m.v * b.v) FROM m JOIN lone b ON m.id = b.id AND m.time = b.time GROUP BY 1",
            "SELECT supplier, count(*), sum(t.v * a.code) FROM t RIGHT JOIN asset a ON t.id || '00' = a.id GROUP BY 1",
            "SELECT t.id, count(*), count(a.id) FROM t LEFT JOIN asset a ON t.id = a.id GROUP BY 1",
            f"SELECT date_bin(interval {hour}, time), median(v) FROM t GROUP BY 1",
        ]
        return list(map(with_oracle, questions))

    def by_meter(self) -> list[tuple[str, str]]:
        first = 900 * self.random.randrange(1, 4)
        start, stop = moment(first), moment(first + 900 * self.random.randrange(1, 4))
        pairs = (
            "(SELECT id, time, lead(time) OVER w AS next, lead(kwh) OVER w - kwh AS rise FROM m WHERE kwh IS NOT NULL "
            "WINDOW w AS (PARTITION BY id ORDER BY time))"
        )
        inside = f"greatest(0, epoch(least(next, '{stop}'::TIMESTAMP)) - epoch(greatest(time, '{start}'::TIMESTAMP)))"
        union = "SELECT 'all' AS id, 1.5::DOUBLE AS v UNION ALL SELECT id, sum(v) FROM m GROUP BY id"
        return [
            (
                "SELECT id, increase(kwh) FROM m GROUP BY id",
                "SELECT id, arg_max(kwh, time) FILTER (kwh IS NOT NULL) - arg_min(kwh, time) FILTER (kwh IS NOT NULL) FROM m GROUP BY id",
            ),
            (
                f"SELECT * FROM (SELECT id, increase(kwh) AS e FROM m WHERE time >= '{start}' AND time < '{stop}' GROUP BY id) WHERE e > 0",
                f"SELECT id, sum(rise * {inside} / (epoch(next) - epoch(time))) AS e FROM {pairs} GROUP BY id HAVING e > 0",
            ),
            (
                "SELECT id, last_value(v ORDER BY time), last_value(code ORDER BY time), avg(v), count(*) FROM m GROUP BY id",
                "SELECT id, last(v ORDER BY time), last(code ORDER BY time), avg(v), count(*) FROM m GROUP BY id",
            ),
            (
                "SELECT site, sum(p['value']), count(*) FROM (SELECT id, site, selector_last(v, time) AS p FROM m GROUP BY 1, 2) GROUP BY 1",
                "SELECT site, sum(p), count(*) FROM (SELECT site, last(v ORDER BY time) FILTER (v IS NOT NULL) AS p FROM m GROUP BY id, site) GROUP BY 1",
            ),
            (
                "SELECT id, date_bin('1 hour', time), sum(v), max(code) FROM m GROUP BY 1, 2",
                "SELECT id, time_bucket(interval '1 hour', time), sum(v), max(code) FROM m GROUP BY 1, 2",
            ),
            (union, union),
        ]


def differences(duck: Any, ours: Any, sql: str) -> list[Any]:
    """Some rows in which the Arrow table `ours` is not DuckDB's answer to `sql`."""
    names = [f"c{index}" for index in range(ours.num_columns)]
    duck.register("ours", ours.rename_columns(names))
    tests = [
        f"(a.{name} IS NULL) <> (b.{name} IS NULL) OR abs(a.{name} - b.{name}) > 1e-9 * (1 + abs(b.{name}))"
        if str(kind) == "double"
        else f"a.{name} IS DISTINCT FROM b.{name}"
        for name, kind in zip(names, ours.schema.types, strict=True)
    ]
    # An order that was asked for is compared too.
    order = "" if re.search(r" LIMIT \d+( OFFSET \d+)?$", sql) else "ORDER BY ALL"
    sides = (
        f"(SELECT *, 1 AS is_there FROM {rows} {order})"
        for rows in ("ours", f"({sql}) AS r({', '.join(names)})")
    )
    found: list[Any] = duck.execute(
        "FROM {} AS a POSITIONAL JOIN {} AS b ".format(*sides)
        + f"WHERE a.is_there IS DISTINCT FROM b.is_there OR {' OR '.join(tests)} LIMIT 3"
    ).fetchall()
    return found
