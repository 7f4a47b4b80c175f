"""With asyncpg, a bound 0.5 becomes 0 beside a sum of constants that need 64 bits, as `sum(CASE … THEN 10000000000 ELSE 0 END)` is.

Kind: wrong
Promise: asyncpg works (docs/use/postgres.md); a query gives the right answer or fails (docs/start/guarantees.md)
Takes: plain use
Shows: every time. 0.8.0 refuses it, and PostgreSQL answers rightly.
Trigger: the parameter is described as an integer, and asyncpg cuts a float that is given for one. The control casts the parameter.
Cause: `is_short` (crates/sql/src/mend/elsewhere.rs) takes every signed literal for one of 32 bits. In PostgreSQL a larger one is a
    `bigint`, whose sum is `numeric`.
Siblings: a parameter that is sent without a type is refused there.
"""

import asyncio

import asyncpg
from finding import CONTROL
from rig import DB, plant, report, uri

SQL = "SELECT sum(CASE WHEN up THEN 10000000000 ELSE 0 END) * $1 FROM link"


async def faults_at(address: str) -> list[str]:
    link = await asyncpg.connect(address)
    try:
        got = await link.fetchval(SQL.replace("$1", "$1::float8") if CONTROL else SQL, 0.5)
    except (asyncpg.PostgresError, asyncpg.InterfaceError):
        if CONTROL:
            raise
        return []
    finally:
        await link.close()
    return [] if got == 5e9 else [f"{got!r} for 5000000000"]


with plant() as cluster:
    assert cluster.write(DB, "link,id=a up=true 1\nlink,id=a up=false 2") == 204
    found = asyncio.run(faults_at(uri(cluster)))
report(found, "the fraction is kept")
