"""Random expressions of local time mean what they mean in PostgreSQL, or are refused as docs/reference/times.md says.

PostgreSQL's session is in the zone that Windlass is given by `tz`. Where they differ, a fragment is written «Windlass¦PostgreSQL».
"""

import re
from collections.abc import Callable, Iterator
from datetime import datetime, timedelta
from pathlib import Path
from random import Random

import psycopg
import pytest
from addresses import uri
from local_cluster import Cluster
from real_postgres import started_postgres

PAGE = (Path(__file__).parents[3] / "docs/reference/times.md").read_text()
REFUSALS = re.findall(
    r"^\| `(.*?)` \|", PAGE.split("## What gets 400")[1], re.MULTILINE
)
# Each with a day on which its clocks go forward, and one on which they go back.
ZONES = {
    "Europe/Oslo": ["2025-03-30", "2025-10-26"],
    "America/New_York": ["2025-03-09", "2025-11-02"],
    "Australia/Lord_Howe": ["2025-10-05", "2025-04-06"],
    "Asia/Kathmandu": ["2025-03-30", "2025-10-26"],
}
COMPARISONS = ["<", "<=", ">", ">=", "="]
Links = tuple[psycopg.Connection, psycopg.Connection]


@pytest.fixture(scope="module")
def links(cluster: Cluster) -> Iterator[Links]:
    """`m` has a row for every half hour around those days, and `p` some periods."""
    days = sorted({datetime.fromisoformat(it) for two in ZONES.values() for it in two})
    times = [day + timedelta(minutes=30 * n) for day in days for n in range(-72, 96)]
    rows = ", ".join(f"({n}, '{at}')" for n, at in enumerate(times))
    periods = ", ".join(
        f"({n}, '{day.date()}', {'NULL' if n % 2 else repr(str(day.date()))}, '{day + timedelta(hours=n % 3)}')"
        for n, day in enumerate(days)
    )
    cluster.write("local_times", "first v=1 1")
    with (
        started_postgres() as address,
        psycopg.connect(uri(cluster, "local_times"), autocommit=True) as ours,
        psycopg.connect(address, autocommit=True) as theirs,
    ):
        for link in ours, theirs:
            link.execute("CREATE TABLE m (n bigint PRIMARY KEY, at timestamp)")
            link.execute(f"INSERT INTO m VALUES {rows}")
            link.execute(
                "CREATE TABLE p (k bigint PRIMARY KEY, day date, last date, seen timestamp)"
            )
            link.execute(f"INSERT INTO p VALUES {periods}")
        yield ours, theirs


def utc(time: str) -> str:
    return f"«{time}¦({time} AT TIME ZONE 'UTC')»"


def zoned(r: Random, zone: str) -> str:
    time = f"«tz(at, '{zone}')¦(at AT TIME ZONE 'UTC')»"
    return r.choice(
        [
            time,
            time,
            f"date_trunc('{r.choice(['day', 'week', 'month'])}', {time})",
            f"date_trunc('day', {utc('at')}, '{zone}')",
            f"({time} {r.choice('+-')} interval '{r.choice(['1 day', '24 hours'])}')",
        ]
    )


def bound(r: Random, day: str, depth: int = 2) -> str:
    """Of dates, and of times in UTC."""
    date = r.choice([f"DATE '{day}'", f"(DATE '{day}' + 1)", "day", "last"])
    span = f"interval '{r.choice([90, 150, 360, 1440])} minutes'"
    if depth and r.random() < 0.4:
        one, other = (bound(r, day, depth - 1) for _ in range(2))
        return r.choice(
            [
                f"{r.choice(['coalesce', 'least', 'greatest'])}({one}, {other})",
                f"CASE WHEN k % 2 = 0 THEN {one} ELSE {other} END",
                f"({one} + {span})",
            ]
        )
    return r.choice(
        [
            date,
            f"({date} + {span})",
            f"({date} + TIME '02:30')",
            f"date_trunc('week', {date}«¦::timestamp»)",
            utc("seen"),
            f"timestamptz '{day} 01:00:00+00'",
        ]
    )


def beside_a_zoned_time(r: Random, zone: str, day: str) -> str:
    time, one, other = zoned(r, zone), bound(r, day), bound(r, day)
    low, high = r.choice(COMPARISONS), r.choice(COMPARISONS)
    both = f"SELECT k, {one} AS one, {other} AS other FROM p"
    rows = r.choice(
        [
            f"m, p WHERE {time} {low} {one} AND {other} {high} {time}",
            f"m, p WHERE {time} BETWEEN {one} AND {other}",
            f"m JOIN p ON {time} {low} {one} WHERE {time} {high} {other}",
            f"m JOIN ({both}) b ON {time} {low} one WHERE {time} {high} other",
            f"m, (SELECT DISTINCT * FROM ({both}) a WHERE k > 0) b WHERE {time} {low} one",
            f"m, ({both} UNION ALL SELECT k, day, seen{'«¦ AT TIME ZONE ' + repr('UTC') + '»'} FROM p) b WHERE {time} {low} other",
            f"m, p WHERE greatest({time}, {one}) {low} {other}",
            f"m, p WHERE extract(epoch FROM {time} - {one}) {low} 7200",
            f"m, (SELECT 1 AS k) b WHERE {time} {low} (SELECT max({one}) FROM p WHERE k = 3)",
            f"m, ({both}) b WHERE EXISTS (SELECT 1 FROM m i WHERE i.n = m.n AND {time} {low} one)",
            f"m, (SELECT 1 AS k) b WHERE {time} >= DATE '{day}' AND {time} < TIMESTAMP '{day} 18:00'",
            f"(SELECT *, 1 AS k FROM m WHERE {time} >= DATE '{day}') v WHERE {time} < TIMESTAMP '{day} 18:00'",
        ]
    )
    return f"SELECT k, count(*), min(n), max(n) FROM {rows} GROUP BY k ORDER BY k"


def at_time_zone(r: Random, zone: str, day: str) -> str:
    """In PostgreSQL's own words, with its session in UTC."""

    def turned(time: str, to: str = zone) -> str:
        return r.choice([f"({time} AT TIME ZONE '{to}')", f"timezone('{to}', {time})"])

    def local() -> str:
        instant = r.choice(
            [
                "at::timestamptz",
                "instant",
                "(at AT TIME ZONE 'UTC')",
                "to_timestamp(extract(epoch FROM at)::bigint)",
                f"timestamptz '{day} 12:00:00+00'",
                "(instant - interval '7 hours')",
            ]
        )
        time = turned(instant)
        return r.choice([time, f"date_trunc('{r.choice(['day', 'month'])}', {time})"])

    test = r.choice(COMPARISONS)
    value = r.choice(
        [
            f"extract({r.choice(['day', 'hour', 'dow'])} FROM {local()})",
            f"{local()}::date",
            f"extract(epoch FROM {turned(local(), r.choice(list(ZONES)))})",
            f"extract(epoch FROM {turned('at')})",
            f"at {test} {turned(local())}",
            f"{local()} {test} {turned('instant', 'UTC')}",
            f"{turned(turned('at', 'UTC'))} {test} {local()}",
            f"{local()} {test} TIMESTAMP '{day} 06:00'",
            f"{local()} {test} DATE '{day}'",
            f"floor(extract(epoch FROM at + n * interval '20 milliseconds') / {(width := r.choice([0.1, 0.2, 7, 3600]))}) * {width}",
        ]
    )
    rows = "(SELECT n, at, at::timestamptz AS instant FROM m) s"
    return f"SELECT {value} FROM {rows} ORDER BY n"


def answer(link: psycopg.Connection, sql: str, side: str) -> list[tuple[object, ...]]:
    rows = link.execute(re.sub("«(.*?)¦(.*?)»", side, sql)).fetchall()
    return [
        tuple(float(it) if hasattr(it, "real") else it for it in row) for row in rows
    ]


@pytest.mark.parametrize("form", [beside_a_zoned_time, at_time_zone])
def test_answers_are_postgresqls(
    links: Links, form: Callable[[Random, str, str], str]
) -> None:
    (ours, theirs), wrong, refused, count = links, [], 0, 300
    for seed in range(count):
        r = Random(seed)
        zone = r.choice(list(ZONES))
        sql = form(r, zone, r.choice(ZONES[zone]))
        theirs.execute(f"SET TIME ZONE '{'UTC' if form is at_time_zone else zone}'")
        try:
            if answer(ours, sql, r"\1") != answer(theirs, sql, r"\2"):
                wrong.append(f"seed {seed}: {sql}")
        except psycopg.Error as error:
            refused += 1
            if not any(it in str(error) for it in REFUSALS):
                wrong.append(f"seed {seed}: {sql}: {error}")
    assert not wrong, f"{len(wrong)} of {count}:\n" + "\n".join(wrong[:40])
    assert refused < count / 5


def test_each_refusal_is_settled_by_the_casts_that_it_names(links: Links) -> None:
    ours, local = links[0], "tz(at, 'Europe/Oslo')"
    day = f"SELECT * FROM m WHERE {local} >= DATE '2025-10-25'"
    chosen = "SELECT coalesce(DATE '2025-10-25'{}, now())"
    for sql, in_oslo, in_utc in [
        (
            f"SELECT count(*) FROM ({day}) v WHERE {local} < TIMESTAMP '2025-10-26 00:00'{{}}",
            48,
            52,
        ),
        (
            f"SELECT extract(hour FROM at) FROM m WHERE {local} IN ({chosen})",
            22,
            0,
        ),
    ]:
        with pytest.raises(psycopg.Error, match="AT TIME ZONE.*::timestamptz"):
            ours.execute(sql.format(""))
        casts = [" AT TIME ZONE 'Europe/Oslo'", "::timestamptz"]
        got = [ours.execute(sql.format(cast)).fetchall() for cast in casts]
        assert got == [[(in_oslo,)], [(in_utc,)]]
