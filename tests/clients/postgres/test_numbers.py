"""Random arithmetic and aggregates of decimals give what PostgreSQL gives, by the rules of docs/reference/numbers.md."""

import random
import re
from collections.abc import Iterator
from decimal import Decimal, localcontext
from typing import Any

import psycopg
import pytest
from addresses import uri
from local_cluster import Cluster
from real_postgres import started_postgres

DECIMALS = {"whole": (10, 0), "price": (18, 2), "gain": (20, 12), "wide": (38, 0), "fine": (38, 30)}  # fmt: skip
TABLE = (
    "CREATE TABLE t (id bigint PRIMARY KEY, g bigint, n bigint, v double precision, s text, "
    + ", ".join(f"{name} numeric{size}" for name, size in DECIMALS.items())
    + ")"
)
REFUSALS = (
    "too small for the 38 places|overflow|too large to store|exceed max scale of 38"
)
# PostgreSQL gives a quotient as few as 16 digits. This adds 60 places to its dividend.
LONG = "1." + "0" * 60


def rows(pick: random.Random) -> str:
    def number(digits: int, places: int) -> str:
        count = pick.randint(1, min(digits, 24))
        return f"'{Decimal(pick.randrange(1, 10**count)).scaleb(-places):f}'"

    def row(key: int) -> str:
        cells = [
            str(pick.randint(1, 10 ** pick.randint(1, 9))),
            f"{pick.randint(1, 99999)}e{pick.randint(-16, 4)}",
            number(22, 18),
            *(number(*size) for size in DECIMALS.values()),
        ]
        sparse = ("NULL" if pick.random() < 0.1 else it for it in cells)
        return f"({key}, {key % 3}, {', '.join(sparse)})"

    return "INSERT INTO t VALUES " + ", ".join(map(row, range(9)))


def leaf(pick: random.Random) -> str:
    constant = f"{pick.randint(1, 999)}e{pick.randint(-12, 6)}::numeric"
    cast = pick.choice(["n", "v", "s", *DECIMALS]) + "::numeric"
    return pick.choice(
        [*DECIMALS, "whole", "price", "price", constant, constant, *[cast] * 4]
    )


def value(pick: random.Random, depth: int) -> str:
    """Above zero, so that no difference magnifies the rounding of a quotient. `{long}` marks each dividend."""
    if depth == 0:
        return leaf(pick)
    a, b = value(pick, depth - 1), value(pick, pick.randrange(depth))
    return pick.choice(
        [
            f"({a} + {b})", f"({a} * {b})", f"({a} * {b})", f"({a}{{long}} / {b})", f"({a}{{long}} / {b})",
            f"({a}{{long}} / n)", f"(n{{long}} / {a})", f"({a} * 7)", f"({a} - -{b})", f"abs(-{a})", f"coalesce({a}, {b})",
            f"coalesce({a}, 3)", f"greatest({a}, {b})", f"CASE WHEN g = 1 THEN {a} ELSE {b} END",
        ]
    )  # fmt: skip


def query(pick: random.Random) -> str:
    a, b = value(pick, pick.randint(0, 3)), value(pick, pick.randint(0, 2))
    exact, places = f"{leaf(pick)}::numeric", pick.choice([-2, 0, 2, 13, 25])
    call = pick.choice(["sum({})", "avg({}{{long}})", "avg(DISTINCT {}{{long}})", "min({})"])  # fmt: skip
    plain = call.replace("DISTINCT ", "")
    return pick.choice(
        [
            f"SELECT {a} FROM t ORDER BY id",
            f"SELECT -{a}, ({b})::text::numeric FROM t ORDER BY id",
            f"SELECT {call.format(exact)}, {plain.format(b)} FROM t GROUP BY g ORDER BY g",
            f"SELECT {plain.format(a)} AS x, avg({leaf(pick)}{{long}}) * 2 AS y FROM t",
            f"SELECT {plain.format(a)} OVER (ORDER BY id ROWS 2 PRECEDING) FROM t ORDER BY id",
            f"SELECT x * y, x{{long}} / y FROM (SELECT id, {a} AS x, {b} AS y FROM t) u ORDER BY id",
            f"SELECT x FROM (SELECT id, {a} AS x FROM t UNION ALL SELECT id + 100, {b} FROM t) u ORDER BY id",
            f"SELECT (SELECT avg(t.price{{long}}) FROM t WHERE t.id = u.id) * x FROM (SELECT id, {a} AS x FROM t) u ORDER BY id",
            f"SELECT id FROM (SELECT id, {a} AS x FROM t) u WHERE EXISTS (SELECT 1 FROM t WHERE t.id = u.id AND x * t.gain > t.price{{long}} / 7) ORDER BY id",
            f"SELECT lag({a}, 1, 5000000.5) OVER (ORDER BY id) FROM t ORDER BY id",
            f"SELECT round(-{exact}, {places}), trunc({exact}, {places}), floor(-{exact}), ceil({exact}), {exact} % 7 FROM t ORDER BY id",
            f"SELECT x * x FROM (VALUES (1, {pick.randint(1, 99)}e-12::numeric), (2, 2::numeric(3, 0){{long}} / 3), (3, 5)) u (id, x) ORDER BY id",
            "WITH RECURSIVE r (id, x) AS (SELECT id, (price{long} / 7)::numeric FROM t WHERE id = 1 UNION ALL SELECT id + 1, (x * x{long} / (x + 3))::numeric FROM r WHERE id < 4) SELECT x FROM r ORDER BY id",
        ]
    )  # fmt: skip


def agree(ours: Any, theirs: Any, digits: int = 9) -> bool:
    """A quotient has 20 digits, but a step that the 38 places have rounded may have only ten."""
    if ours is None or theirs is None:
        return ours is theirs
    with localcontext(prec=200):
        return bool(abs(Decimal(ours) - theirs) <= abs(Decimal(theirs)).scaleb(-digits))


@pytest.fixture(scope="module")
def postgres() -> Iterator[psycopg.Connection[Any]]:
    with started_postgres() as address, psycopg.connect(address, autocommit=True) as it:
        yield it


@pytest.mark.parametrize("seed", range(4))
def test_decimals_give_what_postgres_gives(
    cluster: Cluster, db: str, postgres: psycopg.Connection[Any], seed: int
) -> None:
    pick = random.Random(seed)
    cluster.write(db, "other v=1 1")
    wrong, refused, rough = [], [], []
    with psycopg.connect(uri(cluster, db), autocommit=True) as windlass:
        postgres.execute("DROP TABLE IF EXISTS t")
        for statement in TABLE, rows(pick):
            postgres.execute(statement)
            windlass.execute(statement)
        for _ in range(150):
            sql = query(pick)
            theirs = postgres.execute(sql.format(long=f" * {LONG}")).fetchall()
            try:
                ours = windlass.execute(sql.format(long="")).fetchall()
            except psycopg.Error as error:
                refused.append((sql, str(error)))
                continue
            pairs = [it for row in zip(ours, theirs) for it in zip(*row, strict=True)]
            rough += [sql] * (not all(agree(*it, digits=18) for it in pairs))
            if len(ours) != len(theirs) or not all(agree(*it) for it in pairs):
                wrong.append((sql, [it for it in pairs if not agree(*it)][:2]))
    unnamed = [it for it in refused if not re.search(REFUSALS, it[1], re.IGNORECASE)]
    print(len(refused), len(rough), *wrong, *refused, sep="\n")
    assert not wrong
    assert not unnamed
    assert len(refused) < 30 and len(rough) < 10
