"""With asyncpg, `sum(CASE WHEN kw > $1 THEN $1 END)` is refused: "SUM not supported for Null". 0.8.0 answers it.

Kind: outage
Promise: of a parameter that is used twice, "Its first place gives its type" (docs/use/postgres.md)
Takes: plain use
Trigger: an open parameter is all that a sum takes, and gets its type in another place. The control adds `ELSE 0`.
Cause: `probe` in crates/postgres/src/params/infer.rs seems to plan with NULL or text in that place, which `sum` refuses, and then no parameter gets a type.
Siblings: `sum(least(kw, $1)) / sum($1)`.
"""

import asyncio

import asyncpg
from finding import CONTROL
from rig import DB, plant, report, uri


async def ask(address: str) -> object:
    link = await asyncpg.connect(address)
    try:
        return await link.fetchval(f"SELECT sum(CASE WHEN kw > $1 THEN $1 {'ELSE 0' if CONTROL else ''} END) FROM meter", 2)
    except asyncpg.PostgresError as error:
        return error
    finally:
        await link.close()


with plant() as cluster:
    assert cluster.write(DB, "meter kw=1 1\nmeter kw=5 2\nmeter kw=7 3") == 204
    got = asyncio.run(ask(uri(cluster)))
report([] if got == 4 else [repr(got)], "the sum was right")
