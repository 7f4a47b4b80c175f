"""asyncpg cannot bind numbers in `kw > $1 AND kw < $1 + $2`, since `$2` is described as text. 0.8.0 answers it.

Kind: outage
Promise: an open parameter has the type "of the column or value that it meets" (docs/use/postgres.md)
Takes: plain use
Trigger: a parameter meets only another, whose type an earlier place has settled. The control casts it.
Cause: `meet` in crates/postgres/src/params/places.rs drops open parameters from the peers, and nothing hands their types on.
Siblings: `CASE WHEN kw > $1 THEN $1 ELSE $2 END`.
"""

import asyncio

import asyncpg
from finding import CONTROL
from rig import DB, plant, report, uri


async def ask(address: str) -> object:
    link = await asyncpg.connect(address)
    try:
        return await link.fetchval(f"SELECT kw FROM meter WHERE kw > $1 AND kw < $1 + $2{'::float8' * CONTROL}", 4, 2)
    except asyncpg.PostgresError as error:
        return error
    finally:
        await link.close()


with plant() as cluster:
    assert cluster.write(DB, "meter kw=1 1\nmeter kw=5 2\nmeter kw=7 3") == 204
    got = asyncio.run(ask(uri(cluster)))
report([] if got == 5 else [repr(got)], "the row was found")
