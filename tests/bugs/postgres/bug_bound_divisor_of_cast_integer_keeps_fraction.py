"""`extract(hour FROM time)::int / $1` keeps its fraction, so a report by shift has 24 groups for 3.

Kind: wrong
Promise: `/` of two integers drops the remainder (docs/use/sql.md). An open parameter has the type of the value that it meets (docs/use/postgres.md).
Takes: plain use
Shows: every time. 0.8.0 refused these statements.
Trigger: asyncpg, or a driver that sends numbers without a type, binds the divisor. The control casts the parameter to `int`.
Cause: `may_have_fraction` (crates/postgres/src/params/places.rs) looks for `extract`, `sum`, `round` or `floor` anywhere in the operand, also
under a cast to an integer, and the parameter is then `numeric`.
Siblings: such a call in a subquery, in a `FILTER`, or in the test of a `CASE`.
"""

import asyncio

import asyncpg
from finding import CONTROL
from rig import DB, plant, report, uri

CASES = [
    ("SELECT count(DISTINCT extract(hour FROM time)::int / $1) FROM t", 3),
    ("SELECT count(*) FROM t WHERE extract(hour FROM time)::int / $1 = 1", 8),
    ("SELECT count(DISTINCT floor(kw)::int / $1) FROM t", 3),
    ("SELECT count(*) FILTER (WHERE extract(hour FROM time) < 12) / $1 FROM t", 1),
]


async def ask(address: str) -> list[str]:
    link, faults = await asyncpg.connect(address), []
    for sql, expected in CASES:
        try:
            got = await link.fetchval(sql.replace("$1", "$1::int") if CONTROL else sql, 8)
        except asyncpg.SyntaxOrAccessError:
            assert not CONTROL
            continue
        if got != expected:
            faults.append(f"{sql} gave {got}, not {expected}")
    await link.close()
    return faults


with plant() as cluster:
    assert cluster.write(DB, "\n".join(f"t kw={hour}.5 {1_740_787_200 + 3600 * hour}000000000" for hour in range(24))) == 204
    found = asyncio.run(ask(uri(cluster)))
report(found, "no quotient of integers has a fraction")
