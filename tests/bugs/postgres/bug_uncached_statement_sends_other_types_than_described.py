"""asyncpg without its cache of statements reads 0 for a sum of 12, and 2.5e-323 for 5, since the rows come in other types than were described.

Kind: wrong
Promise: Q1; asyncpg is tested with "text and binary values" (docs/use/postgres.md)
Takes: plain use, with `statement_cache_size=0`, as is usual behind a pooler
Trigger: A result whose type goes by a parameter's value, such as an optional cap that is NULL. `price * $1` with 1.5 fails in the driver instead, with
    "insufficient data in buffer". The control leaves the cache on. 0.8.0 refused most bound numbers in this mode.
Cause: That driver sends Parse and Describe, and then Parse again, Bind and Execute. The description comes from samples (`with_samples` in
    crates/postgres/src/params/mod.rs). The second Parse forgets what was `told` (crates/postgres/src/session/extended.rs), so the rows are encoded in the
    types that the real values give. In PostgreSQL the same text always has the same types.
Siblings: Any client that keeps a description and parses again, or a pooler that prepares a statement anew on another connection.
"""

import asyncio
from decimal import Decimal

import asyncpg
from finding import CONTROL
from rig import DB, plant, report, uri

CASES = [
    ("SELECT least(sum(starts), $1) FROM pump", None, 12),
    ("SELECT CASE WHEN kw > $1 THEN $1 ELSE starts END FROM pump WHERE id = 'a'", None, 5),
    ("SELECT price * $1 FROM tariff", Decimal("1.5"), 15),
]


async def faults(address: str) -> list[str]:
    link = await asyncpg.connect(address, statement_cache_size=100 if CONTROL else 0)
    await link.execute("CREATE TABLE tariff (id TEXT PRIMARY KEY, price DECIMAL(10, 2))")
    await link.execute("INSERT INTO tariff VALUES ('day', 10)")
    found = []
    for sql, value, expected in CASES:
        try:
            got = (await link.fetch(sql, value))[0][0]
        except AssertionError as error:
            got = error
        if got != expected:
            found.append(f"{sql} gave {got!r}, not {expected}")
    link.terminate()
    return found


with plant() as cluster:
    assert cluster.write(DB, "pump,id=a kw=1.5,starts=5i 1\npump,id=b kw=2.5,starts=7i 1") == 204
    wrong = asyncio.run(faults(uri(cluster)))
report(wrong, "each result was as described")
