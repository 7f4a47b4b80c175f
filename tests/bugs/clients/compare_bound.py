"""Binds dates, times and decimals in some thousand generated statements, and compares three answers: this build's, the last release's, and this
build's to the same statement with a literal of that type.

It prints each statement that is refused though one of the other two is answered, or whose answer is neither's. Some of those are meant, as
docs/use/sql.md says, so this is a tool for whoever changes how values are bound, and no test. With `--all` it also prints where the two disagree.

    PYTHONPATH=tests/bugs python tests/bugs/clients/compare_bound.py
"""

import contextlib
import itertools
import os
import sys
from datetime import date, datetime
from decimal import Decimal
from zoneinfo import ZoneInfo

import cluster
from adbc_driver_flightsql import dbapi
from rig import post

BATCHES = ["2025-03-01", "2025-03-02", "none", "2025-03-01T06:00:00Z", "2025-03-01T06:00:00"]
ROWS = "\n".join(
    f't,id=d{i % 3},batch={BATCHES[i % 5]} v={i}.5,n={i}i,u={i}u,big={2**60 + i}i,s="2025-03-0{1 + i % 2} 0{i % 9}:00:00" {1_740_787_200 + i * 10800}'
    for i in range(20)
)
DAY = "date_trunc('day', tz(time, 'Asia/Tokyo'))"
TIMES = {
    date(2025, 3, 2): "DATE '2025-03-02'",
    datetime.fromisoformat("2025-03-01T06:00"): "TIMESTAMP '2025-03-01 06:00:00'",
    datetime(2025, 3, 1, 7, tzinfo=ZoneInfo("Europe/Oslo")): "tz(TIMESTAMP '2025-03-01 06:00:00', 'Europe/Oslo')",
    date.max: "DATE '9999-12-31'",
}
NUMBERS = {Decimal(it): f"CAST('{it}' AS DECIMAL(25, {len(it.partition('.')[2])}))" for it in ["2", "-3", str(2**60 + 1), "0.33333333333333333333"]}

# `@` is the value, and `#` what it meets.
ROUTES = ["?", "(SELECT ?)", "x", "(SELECT max(x) FROM p)", "CASE WHEN n > 3 THEN ? END"]
TIME_ROUTES = [
    *ROUTES,
    "coalesce(?, '2020-01-01')",
    "greatest(?, '2025-03-01 12:00:00')",
    "nullif(?, '')",
    "CASE WHEN n > 3 THEN ? ELSE '2020-01-01' END",
    "? - interval '1 day'",
]
TESTS = [
    "# = @",
    "# >= @",
    "# IS DISTINCT FROM @",
    "# BETWEEN @ AND #",
    "# NOT IN (@, @)",
    "CASE # WHEN @ THEN true END",
    "# IN (SELECT @)",
    "# > ALL (SELECT @ FROM t, p)",
    "# = coalesce(@, #)",
    "greatest(@, #) = #",
    "nullif(#, @) IS NULL",
    "(id, #) > ('d1', @)",
    "EXISTS (SELECT 1 FROM t AS o WHERE o.n = t.n AND # = @)",
]
SHAPES = [
    "SELECT @ FROM t, p WHERE n = 5",
    "SELECT coalesce(@, #) FROM t, p WHERE n = 5",
    "SELECT count(*) FROM (SELECT # FROM t INTERSECT SELECT @ FROM t, p)",
    "SELECT count(*) FROM (SELECT # FROM t UNION SELECT @ FROM t, p)",
    "SELECT count(*) FROM (SELECT # AS k FROM t) a JOIN (SELECT @ AS k FROM t, p) b USING (k)",
    "SELECT count(*) FROM t JOIN (VALUES (?), (?)) AS w (k) ON # = k",
    "SELECT count(*) FILTER (WHERE # > @) FROM t, p",
    "SELECT count(*) FROM t WHERE # = ANY([?])",
]
OF_TIMES = [
    "substr(@, 1, 4)",
    "left(@, 7)",
    "replace(@, '-', '')",
    "starts_with(batch, @)",
    "strpos(batch, @)",
    "split_part(@, '-', 2)",
    "batch LIKE @",
    "batch LIKE @ || '%'",
    "length(@)",
    "to_timestamp(@)",
    "to_date(@)",
    "to_unixtime(@)",
    "date_trunc('day', @)",
    "extract(day FROM @)",
    "time - @",
    "time > @ + interval '1 hour'",
    "time >= coalesce(nullif(@, '1970-01-01'), now())",
    "time >= least(@, '2025-03-01T08:00:00+05:00')",
    "time >= nullif(@, '2025-03-01 06:00:00')",
    "time >= CASE WHEN n > 9 THEN @ ELSE s END + interval '1 hour'",
    "@ = ''",
    "@ > '2025-03-01 07:00:00'",
    "batch IN (@, 'none')",
]
OF_NUMBERS = [
    "n / @",
    "@ / 7",
    "(big - @) / 2",
    "big % @",
    "(big % @) / 2",
    "CASE WHEN big = @ THEN 1 END * 100 / 7",
    "v * @",
    "v / @",
    "u / @",
    "(u + n) / @",
    "n / -(@)",
    "n / @ / 7",
    "n & @",
    "'d' || @",
    "CAST(@ AS text)",
    "round(v / 7, @)",
    "round(n / @, 3)",
    "substr(batch, @ + 1)",
    "CAST(@ + 1 AS timestamp)",
    "to_timestamp(@)",
    "from_unixtime(@ * 1000)",
    "time + @ * interval '1 day'",
    "CAST(big AS DECIMAL(38)) / @",
    "coalesce(n / @, 0)",
    "power(n, @)",
]
AROUND_NUMBERS = [
    "SELECT avg(@) FROM t, p",
    "SELECT avg(y) FROM (SELECT @ AS y FROM t, p)",
    "SELECT avg(v) FROM (SELECT v FROM t, p WHERE @ > 1)",
    "SELECT (SELECT max(o.n) FROM t AS o WHERE o.n = t.n AND @ > 1) FROM t, p WHERE n = 5",
]


def statements():
    for routes, others, values in [(TIME_ROUTES, ["time", "batch", "s", DAY, "time::date"], TIMES), (ROUTES, ["n", "v", "big"], NUMBERS)]:
        for shape, route, other in itertools.product([f"SELECT count(*) FROM t, p WHERE {it}" for it in TESTS] + SHAPES, routes, others):
            yield shape.replace("@", route).replace("#", other), values
    for forms, values in [(OF_TIMES, TIMES), (OF_NUMBERS, NUMBERS)]:
        for form, route in itertools.product(forms, ROUTES):
            yield f"SELECT {form.replace('@', route)} FROM t, p WHERE n = 5", values
    for shape, form, route in itertools.product(AROUND_NUMBERS, OF_NUMBERS[:6], ROUTES):
        yield shape.replace("@", form.replace("@", route)), NUMBERS
    yield "SELECT * FROM (VALUES (10 / ?), (1))", NUMBERS
    yield "WITH RECURSIVE r AS (SELECT ? AS k, 0 AS i UNION ALL SELECT k / 3, i + 1 FROM r WHERE i < 2) SELECT k FROM r ORDER BY i", NUMBERS


def plain(value):
    """One form for a value, whatever its type."""
    if isinstance(value, str | date):
        with contextlib.suppress(ValueError, OverflowError):
            time = datetime.fromisoformat(str(value))
            return str(time.replace(tzinfo=None) - time.utcoffset() if time.tzinfo else time)
    if isinstance(value, float | Decimal):
        return int(value) if abs(value) < 1e30 and value == int(value) else float(f"{value:.13g}")
    return value


def ask(connection, sql, values=None):
    """The rows, or the text of a refusal."""
    try:
        with connection.cursor() as cursor:
            cursor.execute(sql, values)
            return [plain(value) for column in cursor.fetch_arrow_table().columns for value in column.to_pylist()]
    except (dbapi.Error, OSError, OverflowError, ValueError) as error:
        return f"refused: {str(error)[30:150]}"


with contextlib.ExitStack() as stack:
    connections = []
    for binary in [cluster.product(), cluster.previous()]:
        running = stack.enter_context(cluster.up("--nodes", "1", "--store-nodes", "1", binary=binary))
        cluster.PORT += 2000
        assert post(running, "d", ROWS)[0] == 204
        options = {"adbc.flight.sql.authorization_header": f"Bearer {running.token}", "adbc.flight.sql.rpc.call_header.database": "d"}
        connections.append(stack.enter_context(dbapi.connect(running.nodes[0].url.replace("http", "grpc"), db_kwargs=options, autocommit=True)))
    # `PART=0/4` takes the first of every four.
    part, parts = map(int, os.environ.get("PART", "0/1").split("/"))
    count = 0
    for shape, values in list(dict(statements()).items())[part::parts]:
        sql = f"WITH p AS (SELECT ? AS x) {shape}" if " x" in shape or "(x" in shape else shape.replace("t, p", "t")
        for value, literal in values.items():
            count += 1
            own, last = (ask(it, sql, (value,) * sql.count("?")) for it in connections)
            written = ask(connections[0], sql.replace("?", literal))
            answers = [it for it in (last, written) if not isinstance(it, str)]
            if answers and (own not in answers or "--all" in sys.argv and answers[0] != answers[-1]):
                print(value, sql, own, str(last)[:40], str(written)[:40], sep="\t", flush=True)
    print(count, "statements")
