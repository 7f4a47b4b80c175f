"""With asyncpg, 23.5 is cut to 23 beside an hour that a subquery extracts, and text in braces is split when it is appended to an array.

Kind: wrong
Promise: asyncpg works (docs/use/postgres.md); a query gives the right answer or fails (docs/start/guarantees.md)
Takes: plain use
Shows: 3 runs of 3. 0.8.0 answers the first and the third rightly, and refuses the second
Trigger: a bare `$1`. The control casts it.
Cause: `may_have_fraction` (crates/postgres/src/params/places.rs) follows no column into a subquery, so the parameter is described as an integer.
    `unquote` (crates/sql/src/mend/arrays.rs) takes a parameter that was described as text for an array in quotes.
Siblings: `WITH`, `UNION` and a subscript hide the hour too, and a bound divisor then drops the remainder.
"""

import asyncio

import asyncpg
from finding import CONTROL
from rig import DB, plant, report, uri

HOURS = "(SELECT extract(hour FROM time) AS h FROM hourly) x"
CASES = [
    (f"SELECT count(*) FROM {HOURS} WHERE h < $1", "float", 23.5, 24),
    (f"SELECT (SELECT max(h) FROM {HOURS}) < $1", "float", 23.5, True),
    ("SELECT ARRAY['a'] || $1", "text", "{b,c}", ["a", "{b,c}"]),
]


async def faults_at(address: str) -> list[str]:
    link, faults = await asyncpg.connect(address), []
    for sql, kind, value, expected in CASES:
        try:
            got = await link.fetchval(f"{sql}::{kind}" if CONTROL else sql, value)
        except asyncpg.PostgresError as error:
            got = error if CONTROL else expected
        if got != expected:
            faults.append(f"{sql}: {got!r}")
    await link.close()
    return faults


with plant() as cluster:
    assert cluster.write(DB, "\n".join(f"hourly kw=1 {hour * 3600 * 10**9}" for hour in range(24))) == 204
    found = asyncio.run(faults_at(uri(cluster)))
report(found, "none was wrong")
