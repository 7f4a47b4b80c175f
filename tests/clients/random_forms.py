"""Random queries with zones, gap filling, unsigned fields, intervals, joins, windows and extreme floats.

Each has only one correct order. Where the dialects differ, a fragment is written «Windlass¦DuckDB».
"""

from __future__ import annotations

from collections.abc import Callable
from random import Random

# The rows lie between 30 January and 1 March 2025.
ZONES = [
    "Europe/Oslo",
    "Asia/Kathmandu",
    "America/St_Johns",
    "Pacific/Chatham",
    "Australia/Lord_Howe",
]
SPANS = ["20 seconds", "3 minutes", "1 hour", "25 hours", "1 day", "2 days 3 hours"]
COMPARISONS = ["<", "<=", ">", ">=", "=", "<>"]
ROW = "id, site, phase, time"
SERIES = "PARTITION BY id, site, phase ORDER BY time"


def zones(r: Random, rows: str) -> str:
    zone, unit = r.choice(ZONES), r.choice(["hour", "day", "month"])
    local = f"«tz(time, '{zone}')¦timezone('{zone}', time AT TIME ZONE 'UTC')»"
    start = "(time AT TIME ZONE 'UTC')"
    key = r.choice(
        [
            f"date_part('{r.choice(['hour', 'day', 'dow', 'minute'])}', {local})",
            f"«to_local_time¦»(date_trunc('{unit}', {local}))",
            f"«to_local_time(date_bin_wallclock¦(time_bucket»(interval '1 {unit}', {local}))",
            f"CAST({local} AS date)",
            f"«to_local_time¦»(date_trunc('week', {local}) - interval '1 day')",
            f"«tz(time, '{zone}')¦{start}» >= «timestamp¦timestamptz» '2025-03-01 01:00:00«¦+00»'",
        ]
    )
    since = r.choice(["", "WHERE time > '2025-01-01'"])
    return f"SELECT {key}, count(*), sum(n) FROM ({rows}) {since} GROUP BY 1 ORDER BY 1"


def gaps(r: Random, rows: str) -> str:
    width = f"interval '{r.choice([20, 60, 300])} seconds'"
    first, last = "timestamp '2025-03-01 00:10:00'", "timestamp '2025-03-01 01:00:00'"
    value = r.choice(["max(kw)", "sum(n)", "min(u)"])
    # Bounds on time in the subquery would narrow the range too.
    rows = "SELECT * FROM t" if "time" in rows else rows
    within = f"({rows}) WHERE time BETWEEN {first} AND {last}"
    ours = (
        f"SELECT id, date_bin_gapfill({width}, time), count(*), {value}, locf({value}) "
        f"FROM {within} GROUP BY 1, 2 ORDER BY 1, 2"
    )
    theirs = (
        f"WITH b AS (SELECT id, time_bucket({width}, time) AS t, count(*) AS c, {value} AS v FROM {within} GROUP BY 1, 2) "
        "SELECT id, t, coalesce(c, 0), v, last_value(v IGNORE NULLS) OVER (PARTITION BY id ORDER BY t) "
        f"FROM (SELECT DISTINCT id FROM b) CROSS JOIN generate_series({first}, {last}, {width}) AS s(t) "
        "LEFT JOIN b USING (id, t) ORDER BY 1, 2"
    )
    return f"«{ours}¦{theirs}»"


def unsigned(r: Random, rows: str) -> str:
    u = "«u¦u::HUGEINT»"
    value = r.choice(
        [
            f"{u} - lag({u}) OVER ({SERIES})",
            f"{u} - max({u}) OVER (PARTITION BY id)",
            f"{u} * 8 + n",
            f"sum({u}) OVER ({SERIES})",
            "u >> 3 & 1",
            "u % 7",
            f"{u} «/¦//» 7",
            f"({u} + n) «/¦//» -3",
            f"ifnull({u}, 0)",
            f"CASE WHEN n > 0 THEN {u} ELSE '0' END",
            f"u {r.choice(COMPARISONS)} n",
        ]
    )
    return f"SELECT {value} FROM ({rows}) ORDER BY {ROW}"


def intervals(r: Random, rows: str) -> str:
    gap = r.choice(
        [f"time - lag(time) OVER ({SERIES})", "timestamp '2025-03-02' - time"]
    )
    low, high = (f"interval '{span}'" for span in r.sample(SPANS, 2))
    test = r.choice(
        [
            f"gap {r.choice(COMPARISONS)} {low}",
            f"gap BETWEEN {low} AND {high}",
            f"gap IN ({low}, {high})",
            f"coalesce(gap, {low}) > {high}",
            f"gap > n * {low}",
            f"time + {low} > CAST(time AS date) + interval '90 minutes'",
        ]
    )
    return f"SELECT id, count(*) FROM (SELECT *, {gap} AS gap FROM ({rows})) WHERE {test} GROUP BY 1 ORDER BY 1"


def joins(r: Random, rows: str) -> str:
    a = f"(SELECT id, time, max(kw) AS kw FROM ({rows}) GROUP BY 1, 2) AS a"
    b = f"(SELECT id, time, min(n) AS n FROM t WHERE n > {r.randrange(50)} GROUP BY 1, 2) AS b"
    side, near = r.choice(["", "LEFT", "RIGHT", "FULL"]), r.choice([">=", ">", "<"])
    return r.choice(
        [
            f"SELECT * FROM {a} {side} JOIN {b} USING (id, time) ORDER BY 1, 2",
            f"SELECT id, count(kw), sum(n) FROM {a} NATURAL {side} JOIN {b} GROUP BY id ORDER BY 1",
            f"SELECT count(*), sum(kw) FROM {a} {side} JOIN {b} ON a.id = b.id AND a.kw > b.n",
            (
                f"SELECT kw, n FROM {a} ASOF «JOIN {b} MATCH_CONDITION (a.time {near} b.time) ON"
                f"¦LEFT JOIN {b} ON a.time {near} b.time AND» a.id = b.id ORDER BY a.id, a.time"
            ),
            f"SELECT n FROM ({rows}) {r.choice(['EXCEPT', 'INTERSECT'])} ALL SELECT n FROM t WHERE ok ORDER BY 1",
        ]
    )


def windows(r: Random, rows: str) -> str:
    frame = r.choice(
        [
            "",
            f"ROWS {r.randrange(6)} PRECEDING",
            "ROWS BETWEEN 2 PRECEDING AND 3 FOLLOWING",
            "ROWS BETWEEN 4 PRECEDING AND 2 PRECEDING",
            "ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING",
            f"RANGE interval '{r.choice(SPANS)}' PRECEDING",
        ]
    )
    sliding = [
        *(f"{f}({c})" for f in ("sum", "avg", "max") for c in ("kw", "n", "wild")),
        *("stddev(kw)", "var_pop(n)", "count(note)", "bool_or(ok)", "median(kw)"),
        "first_value(kw)",
    ]
    shifting = ["lag(kw)", "lead(n, 2, n)", "lag(note, 1, 'x')", "row_number()"]
    value = r.choice(
        [f"{call} OVER ({SERIES} {frame})" for call in sliding]
        + [f"{call} OVER ({SERIES})" for call in shifting]
    )
    return f"SELECT {value} FROM ({rows}) ORDER BY {ROW}"


def floats(r: Random, rows: str) -> str:
    value = r.choice(["wild", "wild / round(kw / 40)", "round(kw / 40)", "-wild"])
    return r.choice(
        [
            f"SELECT count(*) FROM ({rows}) WHERE {value} {r.choice(COMPARISONS)} 0",
            f"SELECT {value} AS v, count(*) FROM ({rows}) GROUP BY 1 ORDER BY 1",
            f"SELECT min({value}), max({value}), count(DISTINCT {value}), count(nullif({value}, 0)) FROM ({rows})",
            (
                f"SELECT id, «percentile_cont¦quantile_cont»(wild, {r.randrange(101) / 100}), median(n), "
                f"stddev(kw), var_pop(n), avg(kw * noise) FROM ({rows}) GROUP BY 1 ORDER BY 1"
            ),
        ]
    )


# Each is given a query that selects some of the table's rows.
FORMS: list[Callable[[Random, str], str]] = [
    zones,
    gaps,
    unsigned,
    intervals,
    joins,
    windows,
    floats,
]
