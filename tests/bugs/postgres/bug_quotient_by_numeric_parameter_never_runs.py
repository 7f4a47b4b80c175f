"""With asyncpg, `cost / $1::numeric` and `cost * $1::numeric / 100` can fail at every try with "cached statement plan is invalid". 0.8.0 answers them.

Kind: outage
Promise: asyncpg works, and "A cast such as `$1::timestamptz` settles it" (docs/use/postgres.md); an upgrade keeps what worked (docs/operate/upgrading.md)
Takes: plain use
Trigger: a driver that describes its statement binds a decimal that is cast to a bare NUMERIC, in a quotient or a mean. The control casts to NUMERIC(10, 2).
Cause: the sample that a statement is described with has 16 places (crates/postgres/src/params/mod.rs), so `of_bare_numeric` in crates/sql/src/mend/places.rs
    takes its cast away. A quotient of a bound decimal without a cast is a float. A real value keeps its cast and gives a decimal.
Siblings: with other values the statement runs, and gives a float where 0.8.0 gives a decimal.
"""

import asyncio
from decimal import Decimal

import asyncpg
from finding import CONTROL
from rig import plant, report, uri

BOUND = "$1::numeric(10, 2)" if CONTROL else "$1::numeric"


async def faults_at(address: str) -> list[str]:
    link, faults = await asyncpg.connect(address), []
    await link.execute("CREATE TABLE bills (id TEXT PRIMARY KEY, cost DECIMAL(12, 2))")
    await link.execute("INSERT INTO bills VALUES ('a', 2500000.51)")
    for figure, expected in [(f"cost / {BOUND}", "833333.5033"), (f"cost * {BOUND} / 100", "75000.0153"), (f"avg(cost * {BOUND})", "7500001.53")]:
        try:
            got = await link.fetchval(f"SELECT {figure} AS x FROM bills", Decimal(3))
        except asyncpg.PostgresError as error:
            got = error
        if not isinstance(got, Decimal) or round(got, 4) != Decimal(expected):
            faults.append(f"{figure}: {got!r}")
    await link.close()
    return faults


with plant() as cluster:
    found = asyncio.run(faults_at(uri(cluster)))
report(found, "all three were right")
