"""asyncpg, which asks for each parameter's type and speaks only binary."""

import asyncio
from collections.abc import Awaitable, Callable
from datetime import datetime, timedelta
from typing import Any

import asyncpg
import pytest
from addresses import uri
from local_cluster import Cluster

START = datetime.fromisoformat("2025-03-01")
MINUTE = timedelta(minutes=1)


def run(address: str, work: Callable[[Any], Awaitable[Any]]) -> Any:
    async def in_pool() -> Any:
        async with (
            asyncpg.create_pool(address, min_size=1) as pool,
            pool.acquire() as connection,
        ):
            return await work(connection)

    return asyncio.run(in_pool())


@pytest.mark.parametrize(
    ("query", "values", "rows"),
    [
        (
            "SELECT kw FROM turbine WHERE id = $1 AND time >= $2 AND kw < $3 ORDER BY time LIMIT $4",
            ["WT1", START + MINUTE, 500.5, 1],
            [(102,)],
        ),
        (
            'SELECT count(*) FROM turbine WHERE id = ANY($1) AND "Starts" BETWEEN $2 AND $3 AND brake = $4',
            [["WT1", "WT9"], 1, 2, False],
            [(2,)],
        ),
        (
            "SELECT date_bin($1, time) AS t, max(kw) * $2 FROM turbine GROUP BY t ORDER BY t",
            [MINUTE, 2],
            [(START, 402), (START + MINUTE, 406)],
        ),
        ("SELECT DISTINCT date_trunc($1, time) FROM turbine", ["day"], [(START,)]),
        ("SELECT count(*) FROM turbine WHERE time < now() - $1", [MINUTE], [(8,)]),
        (
            "SELECT count(*) FROM turbine WHERE time = $1::timestamptz",
            [datetime.fromisoformat("2025-03-01 01:00+01:00")],
            [(2,)],
        ),
        (
            "SELECT $1::int + 1, $2::text, $3::float8",
            [1, None, None],
            [(2, None, None)],
        ),
        (
            'SELECT array_agg(kw ORDER BY kw) FROM turbine WHERE "Starts" = ANY($1)',
            [[0, 9]],
            [([100, 200],)],
        ),
    ],
)
def test_parameters_get_the_types_of_what_they_meet(
    cluster: Cluster, farm: str, query: str, values: list[Any], rows: list[Any]
) -> None:
    fetched = run(uri(cluster, farm), lambda it: it.fetch(query, *values))
    assert [tuple(row) for row in fetched] == rows


def test_a_new_column_never_shifts_the_others(cluster: Cluster, db: str) -> None:
    async def work(connection: Any) -> None:
        described = await connection.prepare("SELECT * FROM t")
        assert dict(await connection.fetchrow("SELECT * FROM t"))["v"] == 1
        cluster.write(db, "t a=2 0")
        assert list((await described.fetchrow()).items())[1:] == [("v", 1)]
        row = await connection.fetchrow("SELECT * FROM t")
        assert (row["a"], row["v"]) == (2, 1)

    cluster.write(db, "t v=1 0")
    run(uri(cluster, db), work)


def test_a_portal_is_read_in_parts(cluster: Cluster, farm: str) -> None:
    async def work(connection: Any) -> list[int]:
        async with connection.transaction():
            rows = connection.cursor("SELECT value FROM range(20000)", prefetch=999)
            return [row[0] async for row in rows]

    assert run(uri(cluster, farm), work) == list(range(20000))
