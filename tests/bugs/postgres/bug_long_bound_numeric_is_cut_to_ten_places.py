"""Over asyncpg, `price * $1::numeric` rounds a bound float to ten places first, so 1.2345678e-6 counts as 1.2346e-6.

Kind: wrong
Promise: a cast to a bare `NUMERIC` keeps all places of a decimal or a constant (docs/use/sql.md)
Takes: plain use
Shows: every time, in 0.8.0 too
Trigger: asyncpg sends a float for `numeric` with all of its over 38 digits. The control binds the decimal of 8 digits.
Cause: Not traced. The cast alone keeps the places (`of_bare_numeric` in crates/sql/src/mend/places.rs), and loses them only beside another
decimal. That product may be refused, and planned again with another reading of the parameter (crates/sql/src/parse/readings.rs).
Siblings: quotients and sums of such products.
"""

import asyncio
import math
from decimal import Decimal

import asyncpg
from finding import CONTROL
from rig import plant, report, uri

FACTOR = 1.2345678e-6


async def ask(address: str) -> list[str]:
    link = await asyncpg.connect(address)
    await link.execute("CREATE TABLE tariff (id TEXT PRIMARY KEY, price DECIMAL(10, 2)); INSERT INTO tariff VALUES ('a', 1000000)")
    try:
        got = await link.fetchval("SELECT price * $1::numeric FROM tariff", Decimal(str(FACTOR)) if CONTROL else FACTOR)
    except (asyncpg.DataError, asyncpg.SyntaxOrAccessError):
        assert not CONTROL
        return []
    finally:
        await link.close()
    return [] if math.isclose(got, 1.2345678, rel_tol=1e-12) else [f"a million times {FACTOR} is {got}"]


with plant() as cluster:
    found = asyncio.run(ask(uri(cluster)))
report(found, "the factor keeps its digits")
