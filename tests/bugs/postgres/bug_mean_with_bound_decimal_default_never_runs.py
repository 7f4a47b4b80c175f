"""With asyncpg, `avg(coalesce(cost, $1))` and `greatest(cost, $1) / 2` fail with "cached statement plan is invalid". 0.8.0 answers them.

Kind: outage
Promise: asyncpg works (docs/use/postgres.md); an upgrade keeps what worked (docs/operate/upgrading.md)
Takes: plain use
Trigger: a short decimal with a fraction is bound in a choice with a decimal column, which is then divided. The control casts it to NUMERIC(12, 2).
Cause: the sample of 16 places in crates/postgres/src/params/mod.rs has the result described as a float, and the real value seems to give a decimal.
Siblings: bug_quotient_by_numeric_parameter_never_runs.py, which takes a cast.
"""

import asyncio
import math
from decimal import Decimal

import asyncpg
from finding import CONTROL
from rig import plant, report, uri

BOUND = "$1::numeric(12, 2)" if CONTROL else "$1"


async def faults_at(address: str) -> list[str]:
    link, faults = await asyncpg.connect(address), []
    await link.execute("CREATE TABLE bills (id TEXT PRIMARY KEY, cost DECIMAL(12, 2))")
    await link.execute("INSERT INTO bills VALUES ('a', 2500000.50), ('b', 100)")
    figures = {f"avg(coalesce(cost, {BOUND}))": 1250050.25, f"max(greatest(cost, {BOUND}) / 2)": 1250000.25}
    for figure, expected in (figures | {f"{figure} / 3": value / 3 for figure, value in figures.items()}).items():
        try:
            got = await link.fetchval(f"SELECT {figure} AS x FROM bills", Decimal("1.5"))
        except asyncpg.PostgresError as error:
            got = error
        if isinstance(got, Exception) or not math.isclose(got, expected):
            faults.append(f"{figure}: {got!r}")
    await link.close()
    return faults


with plant() as cluster:
    found = asyncio.run(faults_at(uri(cluster)))
report(found, "both were right")
