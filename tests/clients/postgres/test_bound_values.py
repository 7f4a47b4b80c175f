"""A bound value means what its literal means, however its driver sends it, and what it means in PostgreSQL."""

import asyncio
import random
import re
from collections.abc import Callable, Iterator
from datetime import date, datetime, timedelta
from decimal import Decimal
from typing import Any

import asyncpg
import psycopg
import pytest
from addresses import uri
from local_cluster import Cluster
from real_postgres import started_postgres

Driver = Callable[[str, list[Any]], list[Any]]

NOON = datetime.fromisoformat("2025-03-01 12:00")
# The two tables have columns of the same names and of other types.
TABLES = [
    "CREATE TABLE t (id text PRIMARY KEY, v double precision, n bigint, price numeric(10, 2), day date, at timestamp, ok boolean)",
    "CREATE TABLE o (id text PRIMARY KEY, v bigint, n text, day timestamp)",
    "INSERT INTO o VALUES ('a', 1, '1', '2025-03-01 06:00'), ('007', 0, '02', '2025-03-01 18:00')",
]
ROWS = """INSERT INTO t VALUES ('a', 0.25, 1, 0.3, '2025-02-28', '2025-03-01 11:30', true),
    ('007', 0.75, 2, 0.7, '2025-03-01', '2025-03-01 12:30', false), ('b,"c', 1.75, 10, 2.5, '2025-03-02', '2025-03-02', NULL)"""
VALUES: dict[str, list[Any]] = {
    "float": [0.5, 0.75, 1.5],
    "int": [1, 2, 9],
    "decimal": [Decimal("0.5"), Decimal("0.7"), Decimal(2)],
    "text": ["a", "007", "7", "t", "{a}"],
    "date": [date(2025, 3, 1), date(2025, 3, 2)],
    "time": [NOON, NOON + timedelta(hours=1)],
    "span": [timedelta(hours=1), timedelta(days=1)],
    "bool": [True, False],
    "texts": [["a", 'b,"c'], ["007"], []],
    "ints": [[1, 10], [9, 10], []],
    "dates": [[date(2025, 3, 1)], []],
}
CONDITIONS = [
    "t.v > :float", "1 - cos(t.v) > :float", "t.n * price > :decimal", "price = :decimal", "t.n + :int > 3", "t.v * :float > :float",
    "greatest(0, t.v, :float) = t.v", "coalesce(NULL, t.n, t.v) < :float", ":float IN (0, t.v)", ":int - t.n > 0",
    "CASE WHEN t.n > 5 THEN 0 ELSE t.v END < :float", "CASE WHEN ok THEN 0 WHEN t.n = 2 THEN :float ELSE t.v END > 0.6",
    "CASE t.day WHEN :date THEN true ELSE false END", "t.id = :text", "t.id || :text = 'a7'", "ok = :bool", "(:bool OR ok)",
    "t.day = :date", "t.day = :date::date", "at::date = :date", "t.day BETWEEN :date AND :date", "t.day IN (:date, :date)",
    "(t.id, t.day) IN ((:text, :date), (:text, :date))", "(t.day, t.n) > (:date, :int)", "t.day + interval '12 hours' >= :time",
    "at > :time", "at + :span > :time", "date_trunc('hour', at) = :time", ":time - at > interval '1 minute'",
    "at + :float * interval '1 hour' > timestamp '2025-03-01 12:45'", "t.id = ANY(:texts)", "t.id <> ALL(:texts)",
    "t.id = ANY(CAST(:texts AS text[]))", "t.id NOT IN (SELECT unnest(:texts::text[]))", "cardinality(:texts::text[]) = t.n",
    "t.n = ANY(:ints)", "t.n >= ALL(:ints::bigint[])", "t.day = ANY(:dates)", "t.day = ANY(ARRAY[:date::date])",
    "t.id IN (SELECT id FROM o WHERE v < :int)", "t.id IN (SELECT id FROM o WHERE day > :time)",
    "EXISTS (SELECT 1 FROM o WHERE o.id = t.id AND n <> :text)", "t.id IN (SELECT id FROM (SELECT id, v AS n FROM t) s WHERE n > :float)",
    "t.id IN (SELECT id FROM t GROUP BY id HAVING sum(n) < :decimal + 0 * max(price) + 1)",
    "t.id IN (SELECT id FROM t GROUP BY id HAVING sum(n) - 1 < :decimal)",
    "t.id IN (SELECT id FROM (SELECT id, v FROM o UNION ALL SELECT id, v FROM t) s WHERE v = :float)",
]  # fmt: skip
QUERY = "SELECT t.id FROM t LEFT JOIN o ON o.id = t.id WHERE {} ORDER BY t.id"
STATEMENTS = [
    "SELECT id, v * :float, n + :int, coalesce(ok, :bool), price * :decimal FROM t WHERE {} ORDER BY id LIMIT :int",
    "DELETE FROM t WHERE {}",
    "UPDATE t SET v = :float, day = :date, n = n + :int, price = :decimal WHERE {}",
    "INSERT INTO t (id, day, v) SELECT id || 'x', :date, :float FROM t WHERE {}",
    "INSERT INTO t VALUES ('x' || :text, :float, :int + 1, :decimal, :date, :time, :bool)",
]


def untyped(value: Any) -> str:
    """As node-postgres sends it, an hour east of Greenwich."""
    if isinstance(value, list):
        items = (untyped(item).replace('"', '\\"') for item in value)
        return "{" + ",".join(f'"{item}"' for item in items) + "}"
    if isinstance(value, timedelta):
        return f"{value.total_seconds():.0f} seconds"
    return f"{value}T00:00:00.000+01:00" if type(value) is date else str(value)


def literal(value: Any) -> str:
    if isinstance(value, timedelta):
        return f"interval '{untyped(value)}'"
    return str(psycopg.sql.quote(value))


def fetched(cursor: Any) -> list[Any]:
    return list(cursor) if cursor.description else []


@pytest.fixture
def drivers(cluster: Cluster, farm: str) -> Iterator[dict[str, Driver]]:
    address = uri(cluster, farm)
    with psycopg.connect(address, autocommit=True) as link, asyncio.Runner() as loop:
        asking = loop.run(asyncpg.connect(address))
        raw = psycopg.RawCursor(link)
        yield {
            "literals": lambda sql, values: fetched(
                link.execute(
                    re.sub(r"\$(\d+)", lambda it: literal(values[int(it[1]) - 1]), sql)
                )
            ),
            "typed": lambda sql, values: fetched(raw.execute(sql, values)),
            "untyped": lambda sql, values: fetched(
                raw.execute(sql, list(map(untyped, values)))
            ),
            "described": lambda sql, values: list(
                map(tuple, loop.run(asking.fetch(sql, *values)))
            ),
        }
        loop.run(asking.close())


def outcome(driver: Driver, sql: str, values: list[Any]) -> list[Any]:
    """The rows of a query, or those that a change leaves."""
    rows = driver(sql, values)
    if not sql.startswith("SELECT"):
        rows = driver("SELECT * FROM t ORDER BY id", [])
        driver("TRUNCATE t", [])
        driver(ROWS, [])
    # A fraction that is written out is a float here, and a decimal in PostgreSQL.
    return [
        [round(float(it), 9) if isinstance(it, float | Decimal) else it for it in row]
        for row in rows
    ]


def test_random_statements_agree_with_postgres(drivers: dict[str, Driver]) -> None:
    draw, faults = random.Random(15), []
    forms = [QUERY.format(it) for it in 2 * CONDITIONS] + [
        form.format(" AND ".join(draw.sample(CONDITIONS, draw.randint(1, 2))))
        for form in 8 * STATEMENTS
    ]
    with (
        started_postgres() as address,
        psycopg.connect(address, autocommit=True) as link,
    ):

        def postgres(sql: str, values: list[Any]) -> list[Any]:
            return fetched(psycopg.RawCursor(link).execute(sql, values))

        for sql in [*TABLES, ROWS]:
            postgres(sql, [])
            drivers["typed"](sql, [])
        for form in forms:
            sql, *rest = re.split(r"(?<![:\d]):([a-z]+)", form)
            values = [draw.choice(VALUES[kind]) for kind in rest[::2]]
            sql += "".join(f"${n}{text}" for n, text in enumerate(rest[1::2], 1))
            right = outcome(postgres, sql, values)
            for name, driver in drivers.items():
                try:
                    got = outcome(driver, sql, values)
                except (psycopg.Error, asyncpg.PostgresError) as refusal:
                    got = [str(refusal)]
                if got != right:
                    faults.append(f"{name}: {sql} with {values}: {got}, not {right}")
    assert not faults, "\n".join(faults)


@pytest.mark.parametrize(
    ("sql", "runs"),
    [
        ("SELECT big + $1 FROM wide", [(2, 2**60 + 3), (Decimal(2**60), 2**61 + 1)]),
        ("SELECT small * $1 FROM wide", [(Decimal("0.5"), 1.5), (2, 6)]),
        ("SELECT date_part($1, time) FROM wide", [("hour", 0), ("epoch", 1.5)]),
        ("SELECT $1::text[]", [([], []), (["a"], ["a"])]),
        (
            "SELECT count(*) FROM wide WHERE time < $1",
            [(datetime.max, 1), (datetime.min, 0)],
        ),
        (
            "SELECT count(*) FROM wide WHERE time::date < $1",
            [(date.max, 1), (date.min, 0)],
        ),
        ("SELECT round(1.25::float8 * small, $1) FROM wide", [(0, 4), (2, 3.75)]),
    ],
)
def test_a_statement_takes_values_of_every_size(
    cluster: Cluster, farm: str, drivers: dict[str, Driver], sql: str, runs: list[Any]
) -> None:
    cluster.write(farm, f"wide big={2**60 + 1}u,small=3u 1500000000")
    for name in "untyped", "described":
        for value, right in runs:
            assert drivers[name](sql, [value]) == [(right,)], name


def test_a_value_that_is_text_first_stays_text(drivers: dict[str, Driver]) -> None:
    for test in "$1 = 'all'", "id LIKE $1", "lower($1) = id":
        query = f"SELECT count(*) FROM turbine WHERE {test} OR kw = $1::int"
        for name in "untyped", "described":
            assert drivers[name](query, ["100"]) == [(1,)], (name, test)


def test_columns_may_be_named_after_equal_values(drivers: dict[str, Driver]) -> None:
    query = "SELECT *, round(x, $1), round(x, $2), extract($3 FROM at) FROM (SELECT 1.26 AS x, min(time) AS at FROM turbine)"
    for places, right in (2, 1.26), (1, 1.3):
        [row] = drivers["described"](query, [1, places, "year"])
        assert row[2:] == (1.3, right, 2025)


def test_the_offset_of_an_untyped_time_counts(drivers: dict[str, Driver]) -> None:
    query = "SELECT count(*) FROM turbine WHERE time >= $1"
    for text, count in [
        ("2025-03-01T01:01:00.000+01:00", 4),
        ("2025-03-01 +01", 8),
        ("2025-03-01 -05", 0),
        ("-infinity", 8),
    ]:
        assert drivers["untyped"](query, [text]) == [(count,)], text


def test_a_result_is_never_rounded_to_the_type_that_was_told(
    cluster: Cluster, farm: str
) -> None:
    async def work() -> None:
        link = await asyncpg.connect(uri(cluster, farm))
        await link.execute("CREATE VIEW v AS SELECT 0.5 AS x")
        assert await link.fetchval("SELECT x FROM v") == 0.5
        await link.execute(f"CREATE OR REPLACE VIEW v AS SELECT {2**60 + 1} AS x")
        assert await link.fetchval("SELECT x FROM v") == 2**60 + 1
        await link.close()

    asyncio.run(work())


@pytest.mark.parametrize("text", ["a", "[a,b]", "{{a},{b}}", '{"a}'])
def test_text_that_is_no_array_is_not_taken_for_one_item(
    drivers: dict[str, Driver], text: str
) -> None:
    for name in "literals", "untyped":
        with pytest.raises(psycopg.errors.InvalidTextRepresentation):
            drivers[name]("SELECT $1::text[]", [text])
