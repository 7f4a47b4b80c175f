"""Queries whose meaning the planner has been known to miss, each with its rows or the words of its refusal."""

import csv
import io
from collections.abc import Iterator

import pytest
from local_cluster import START_NS, Cluster, started

DB, SECOND = "meanings", 10**9
PUMP = [(0, "Run", 5), (60, "Fault", 0), (660, "Run", 5), (690, "Run", 5)]
LINES = [
    *(
        f"flow,pipe=p1 litres=1,n={n}i {START_NS + n * 3600 * SECOND}"
        for n in range(120)
    ),
    *(
        f'pump,site=s,id=a state="{state}",kw={kw}i {START_NS + at * SECOND}'
        for at, state, kw in [*PUMP, (720, "Stop", 0)]
    ),
    *(
        f'pump,site=s,id=b state="Idle",kw=1i {START_NS + at * SECOND}'
        for at in (10, 670)
    ),
    # Two meters side by side, one that takes over from another, and one whose port changes at each reading.
    *(
        f"meter,site={site},id={name},port={port} kwh={first + n} {START_NS + (n * 600 + late) * SECOND}"
        for n in range(6)
        for site, name, port, first, late in [
            ("both", "a", 0, 1000, 0),
            ("both", "b", 0, 5000, 5),
            ("swapped", "old" if n < 3 else "new", 0, 10, 0),
            ("moved", "c", n % 2, 70, 0),
        ]
    ),
]
STATEMENTS = [
    "CREATE TABLE holiday (day DATE PRIMARY KEY, value BIGINT)",
    "INSERT INTO holiday VALUES ('2025-03-02', 1), ('2025-03-03', 2), ('2025-12-25', 3)",
    "CREATE TABLE plant (id TEXT PRIMARY KEY, owner TEXT)",
    "INSERT INTO plant VALUES ('a', 'x'), ('b', 'x'), ('c', 'y')",
    "CREATE VIEW drawn AS SELECT time, site, kwh FROM meter",
    "CREATE VIEW lucky AS SELECT n, random() AS r FROM flow",
    "CREATE VIEW days AS SELECT day FROM generate_series(1, 3) AS day",
]
LOCAL = "tz(time, 'Europe/Berlin')"
MARCH = "generate_series(DATE '2025-03-02', DATE '2025-03-03', interval '1 day')"
RANKED = "(SELECT n FROM flow ORDER BY n DESC)"
RUN = "SELECT duration_in(state, 'Run') FROM pump"
PAIRS = ", ".join(f"('a', '{it}')" for it in ["Run", "Stop", *"abcdefghijklmnopq"])
FIRST_HALF = "time >= '2025-03-01T00:05:00' AND time < '2025-03-01T00:25:00'"
OVERLAP, AMBIGUOUS = "400 overlap in time", "400 name the series' column"
FILLED = "SELECT count(*) FROM (SELECT date_bin_gapfill(interval '1 day', time), sum(litres) FROM flow WHERE {} GROUP BY 1)"

# Rows are parted by `;`.
CASES = {
    # A series' alias.
    f"SELECT count(*) FROM holiday WHERE day IN (SELECT day FROM {MARCH} day)": "2",
    "SELECT count(*) FROM holiday WHERE EXISTS (SELECT 1 FROM unnest([DATE '2025-03-02']) day WHERE day = holiday.day)": "1",
    f"SELECT count(*) FROM holiday WHERE EXISTS (SELECT 1 FROM {MARCH} day WHERE day.value = day)": "2",
    f"SELECT count(*) FROM holiday WHERE EXISTS (SELECT 1 FROM {MARCH} day WHERE day = holiday.day AND value > 1)": AMBIGUOUS,
    "SELECT sum(day) FROM days": "6",
    f"WITH d AS (SELECT * FROM {MARCH} day) SELECT count(*) FROM holiday WHERE EXISTS (SELECT 1 FROM d WHERE day = holiday.day)": AMBIGUOUS,
    f"WITH d AS (SELECT * FROM {MARCH} day) SELECT count(*) FROM holiday WHERE EXISTS (SELECT 1 FROM d WHERE d.value = day)": "2",
    "SELECT count(*) FROM holiday WHERE value IN (SELECT value AS g FROM generate_series(1, 2) AS g ORDER BY g)": "2",
    # A subquery's order.
    f"SELECT n, (SELECT count(*) FROM holiday h WHERE h.value + 115 = r.n) FROM {RANKED} r LIMIT 2": "119,0;118,1",
    "SELECT n FROM (SELECT n FROM flow ORDER BY n DESC LIMIT 117) WHERE n NOT IN (SELECT value + 116 FROM holiday) LIMIT 2": "116;115",
    f"SELECT n % 2, string_agg(n::text, ' ') FROM (SELECT unnest([n, n + 2]) AS n FROM {RANKED} WHERE n < 2) GROUP BY 1 ORDER BY 1": "0,0 2;1,1 3",
    f"SELECT n % 2, first_value(n), nth_value(n, 2), count(*) FROM {RANKED} GROUP BY 1 ORDER BY 1": "0,118,116,60;1,119,117,60",
    "SELECT last_value(n) = (array_agg(n))[120] FROM (SELECT * FROM flow ORDER BY litres) GROUP BY pipe": "true",
    f"SELECT n / 100.0 > 1, first_value(n) FROM {RANKED} GROUP BY 1, 1.5 * (n / 200) ORDER BY 1": "false,100;true,119",
    # One table for all uses.
    "SELECT count(*) FROM lucky a JOIN lucky b USING (n, r)": "120",
    "WITH x AS (SELECT random() AS r UNION ALL SELECT random()) SELECT count(DISTINCT r) FROM (SELECT r FROM x UNION ALL SELECT r FROM x)": "2",
    "SELECT count(DISTINCT r) FROM (SELECT r FROM (SELECT random() AS r) s UNION ALL SELECT r FROM (SELECT random() AS r) s)": "2",
    "WITH top AS (SELECT n FROM flow ORDER BY n DESC LIMIT 5) SELECT n FROM top WHERE n > (SELECT avg(n) FROM top)": "119;118",
    "WITH a AS (SELECT n FROM flow ORDER BY random() LIMIT 9), b AS (SELECT avg(n) AS m FROM a) SELECT count(*) FROM b, b c WHERE b.m = c.m AND b.m = (SELECT avg(n) FROM a)": "1",
    "WITH d AS (SELECT time::date AS day, sum(litres * n) AS s FROM flow GROUP BY 1) SELECT b.s - a.s FROM d a, d b WHERE a.day = '2025-03-01' AND b.day > '2025-03-04'": "2304.0",
    "WITH RECURSIVE few AS (SELECT n FROM flow ORDER BY n LIMIT 4), up AS (SELECT min(n) AS n FROM few UNION ALL SELECT few.n FROM up JOIN few ON few.n = up.n + 1) SELECT sum(n) FROM up": "6",
    "WITH x AS (SELECT avg(n) AS m FROM flow) SELECT count(*) FROM x, x y": "1",
    # Totals.
    "SELECT n FROM (SELECT 'a' AS label, count(*) AS n FROM flow) WHERE label = 'b'": "",
    "SELECT n FROM (SELECT 'a' AS label, count(*) AS n FROM flow GROUP BY ROLLUP (pipe)) WHERE label = 'b'": "",
    "SELECT count(*) FROM flow HAVING (SELECT max(n) FROM flow) > 1000": "",
    "SELECT * FROM (SELECT 'a' AS label, integral(n) FROM flow) WHERE label = 'b'": "",
    # Sort keys.
    "SELECT n::text AS label, -min(n) AS n FROM flow GROUP BY 1 ORDER BY 2 LIMIT 1": "119,-119",
    "SELECT time::date, max(n) FROM flow GROUP BY time::date, time ORDER BY time DESC LIMIT 1": "2025-03-05,119",
    "SELECT time::date AS day, count(*) FROM flow GROUP BY 1 ORDER BY day DESC LIMIT 1": "2025-03-05,24",
    "SELECT time::date, count(*) FROM flow GROUP BY 1 ORDER BY 1 DESC LIMIT 1": "2025-03-05,24",
    "SELECT max(n)::text FROM flow GROUP BY time ORDER BY max(flow.n) + 1 DESC LIMIT 1": "119",
    "SELECT (n + 1)::text FROM flow GROUP BY n + 1 ORDER BY n + 1 DESC LIMIT 1": "120",
    "SELECT (n + 1)::text FROM flow ORDER BY n + 1 DESC LIMIT 1": "120",
    "SELECT -n AS n FROM flow f ORDER BY f.n DESC LIMIT 1": "-119",
    # Dates and times.
    "SELECT count(*) FROM holiday WHERE day BETWEEN 2020 AND 2030": "400 in quotes",
    "SELECT count(*) FROM holiday WHERE day IN (SELECT n FROM flow)": "400 in quotes",
    "SELECT count(*) FROM holiday WHERE day - DATE '2025-03-01' > 1 AND day + 1 > '2025-03-03'": "2",
    f"SELECT count(*) FROM flow WHERE date_trunc('day', {LOCAL}) = (SELECT (array_agg(day::timestamp ORDER BY day))[1] FROM holiday)": "24",
    "SELECT count(*) FROM flow JOIN range(DATE '2025-03-02', DATE '2025-03-04', interval '1 day') g "
    f"ON date_trunc('day', {LOCAL}) = g.value": "48",
    f"SELECT count(*) FROM flow WHERE date_bin(interval '1 day', {LOCAL}, '2025-01-01T00:00:00+01:00') = DATE '2025-03-03'": "24",
    f"SELECT count(*) FROM flow WHERE date_bin(interval '1 day', {LOCAL}, tz(TIMESTAMP '2025-01-01', 'Europe/Berlin')) = DATE '2025-03-03'": "24",
    f"SELECT sum(CASE WHEN {LOCAL} >= DATE '2025-03-03' THEN litres END) FROM flow WHERE {LOCAL} < TIMESTAMP '2025-03-04'": "400 a range has a date",
    f"SELECT count(*) FROM flow JOIN holiday ON {LOCAL} >= day AND value = 2 WHERE {LOCAL} < TIMESTAMP '2025-03-04'": "24",
    FILLED.format(
        "extract(epoch FROM time) >= 1740614400 AND to_unixtime(time) < 1741392000"
    ): "9",
    FILLED.format(
        f"to_local_time({LOCAL}) >= '2025-02-27 01:00' AND to_local_time({LOCAL}) < '2025-03-08 01:00'"
    ): "9",
    "SELECT coalesce(max(time), '1970-01-01') FROM flow WHERE n < 0": "1970-01-01T00:00:00",
    # Numbers and text.
    "SELECT round(1.005, 2), trunc(0.29, 2), round(-2.675, 2), round(1250.0, -2), round(litres * 1.005, 2) FROM flow LIMIT 1": "1.01,0.29,-2.68,1300.0,1.01",
    "SELECT regexp_match(pipe, '(x)|(P)(.)', 'i')[3], regexp_match('ab', 'b')[1], regexp_match(pipe, 'x') IS NULL FROM flow LIMIT 1": "1,b,true",
    "SELECT regexp_match(pipe, '(') FROM flow": "400 regex",
    "SELECT regexp_match(pipe, 'p', 'g') FROM flow": "400 global",
    # Which readings end a state.
    f"{RUN} WHERE (id, state) IN ({PAIRS})": "120.0",
    f"{RUN} WHERE CASE WHEN id = 'a' THEN state <> 'Fault' ELSE false END": "120.0",
    f"{RUN} JOIN plant ON pump.id = plant.id AND (state <> 'Fault' OR kw > 0) WHERE pump.id = 'a'": "120.0",
    "SELECT duration_in(state, 'Run') FILTER (WHERE id = 'a' AND state <> 'Fault') FROM pump": "120.0",
    f"{RUN} WHERE id = 'a' AND kw > 0": "690.0",
    "SELECT duration_in(state, 'Run') FROM (SELECT time, state, lag(state) OVER (ORDER BY time) AS before FROM pump WHERE id = 'a') "
    "WHERE state IS DISTINCT FROM before": "120.0",
    "SELECT duration_in(10 / kw, 2) FROM pump WHERE id = 'a' AND kw <> 0": "120.0",
    "SELECT duration_in(each, 2) FROM (SELECT time, 10 / kw AS each FROM pump WHERE id = 'a' AND kw <> 0)": "120.0",
    # Series that overlap.
    "SELECT increase(kwh) FROM meter WHERE site = 'both'": OVERLAP,
    "SELECT integral(kwh) FROM drawn WHERE site = 'both' GROUP BY date_bin(interval '1 second', time)": OVERLAP,
    "SELECT increase(kwh * 2) FROM meter JOIN plant USING (id) WHERE owner = 'x' GROUP BY owner": OVERLAP,
    "SELECT increase(kwh) FROM meter WHERE site = 'both' AND time > '2025-03-01T00:10:02' AND time < '2025-03-01T00:10:09'": OVERLAP,
    "SELECT increase(kwh) FROM (SELECT time, kwh FROM meter WHERE id = 'a' UNION ALL SELECT time, kwh FROM meter WHERE id = 'b')": OVERLAP,
    "SELECT increase(kwh) FROM (SELECT id, time, max(kwh) AS kwh FROM meter WHERE site = 'both' GROUP BY 1, 2)": OVERLAP,
    "SELECT increase(kwh) FROM meter WHERE id = 'c'": OVERLAP,
    "SELECT increase(kwh) FROM (SELECT DISTINCT id, time, kwh FROM meter) WHERE id = 'c'": "5.0",
    f"SELECT increase(kwh) FROM (SELECT DISTINCT id, time, kwh FROM meter) WHERE id = 'c' AND {FIRST_HALF} GROUP BY id": "2.0",
    f"SELECT increase(kwh) FROM (SELECT id, time, max(kwh) AS kwh FROM meter GROUP BY 1, 2) WHERE id = 'c' AND {FIRST_HALF}": "2.0",
    "SELECT increase(kwh) FROM drawn WHERE site = 'swapped' GROUP BY site": "5.0",
    f"SELECT increase(kwh) FROM meter WHERE site = 'swapped' AND {FIRST_HALF}": "2.0",
    "SELECT increase(kwh) FILTER (WHERE id = 'a') FROM meter": "5.0",
    "SELECT sum(e) FROM (SELECT increase(kwh) AS e FROM meter WHERE site = 'both' GROUP BY id)": "10.0",
}


@pytest.fixture(scope="module")
def plant() -> Iterator[Cluster]:
    with started(nodes=1) as cluster:
        cluster.write(DB, "\n".join(LINES))
        for statement in STATEMENTS:
            cluster.configure("POST", "/api/v3/query_sql", db=DB, q=statement)
        yield cluster


@pytest.mark.parametrize("sql", CASES)
def test_a_query_means_what_it_says(plant: Cluster, sql: str) -> None:
    reply, wanted = plant.sql(DB, sql, "csv"), CASES[sql]
    text = reply.body.decode()
    if wanted.startswith("400 "):
        assert reply.status == 400 and wanted[4:] in text, text
    else:
        assert reply.status == 200, text
        rows = list(csv.reader(io.StringIO(text)))[1:]
        assert ";".join(map(",".join, rows)) == wanted
