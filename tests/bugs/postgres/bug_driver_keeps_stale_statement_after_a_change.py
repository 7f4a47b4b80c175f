"""Once a table has a new field, asyncpg's `SELECT *` fails in every transaction that has made a change. On 0.8.0 it failed once.

Kind: outage
Promise: a later run "gets PostgreSQL's `cached plan must not change result type`, upon which drivers prepare it again" (docs/use/postgres.md)
Takes: plain use
Shows: 3 of 3. 0.8.0 holds.
Trigger: Each transaction makes an `UPDATE`, and then a `SELECT *` of a time series. A device writes a new field. The control leaves out the `UPDATE`.
Cause: `Error::after` in crates/postgres/src/error.rs adds to the message, and the routine `RevalidateCachedQuery` is sent only with the bare one.
    Drivers know the error by that routine.
Siblings: By its code, JDBC goes by the same routine. Each failed transaction leaves its change made.
"""

import asyncio

import asyncpg
from finding import CONTROL, conclude
from rig import DB, plant, uri

TRIES = 10


async def fails(link: asyncpg.Connection) -> bool:
    try:
        async with link.transaction():
            if not CONTROL:
                await link.execute("UPDATE visits SET n = n + 1")
            await link.fetch("SELECT * FROM first")
    except asyncpg.PostgresError as error:
        print(repr(error.__context__ or error))
        return True
    return False


async def count_failures() -> int:
    link = await asyncpg.connect(uri(cluster))
    await link.execute("CREATE TABLE visits (id BIGINT PRIMARY KEY, n BIGINT); INSERT INTO visits VALUES (1, 0)")
    assert not await fails(link)
    assert cluster.write(DB, "first v=2,new=1 2") == 204
    return sum([await fails(link) for _ in range(TRIES)])


with plant() as cluster:
    failures = asyncio.run(count_failures())
    conclude(failures > 1, f"after a new field, {failures} of {TRIES} transactions failed")
