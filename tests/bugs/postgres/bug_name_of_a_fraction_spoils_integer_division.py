"""An integer column over a bound integer keeps its fraction if any subquery of the statement gives that column's name to a computed number.

Kind: wrong
Promise: asyncpg works (docs/use/postgres.md); a query gives the right answer or fails (docs/start/guarantees.md)
Takes: plain use
Shows: every run, since the fix of bug_bound_half_hour_and_braced_text_are_misread.py. 0.8.0 answers both rightly
Trigger: an hour is extracted in one `WITH` query and cast to an integer in the next, or a rounded mean has the name of a column of another table.
    The control casts the parameter.
Cause: `Fractional` (crates/postgres/src/params/places.rs) keeps bare names for the whole statement, whatever their table or scope.
Siblings: a parameter that is sent without a type. With that, `n & $1` is refused.
"""

import asyncio

import asyncpg
from finding import CONTROL
from rig import DB, plant, report, uri

HOURS = "WITH s AS (SELECT extract(hour FROM time) AS h FROM hourly), u AS (SELECT h::int AS h FROM s)"
MEAN = "WITH s AS (SELECT floor(avg(kw)) AS n FROM hourly)"
CASES = [(f"{HOURS} SELECT count(DISTINCT h / $1) FROM u", 8, 3), (f"{MEAN} SELECT max(hourly.n / $1) FROM hourly, s", 2, 3)]


async def faults_at(address: str) -> list[str]:
    link, faults = await asyncpg.connect(address), []
    for sql, value, expected in CASES:
        got = await link.fetchval(sql.replace("$1", "$1::int") if CONTROL else sql, value)
        if got != expected:
            faults.append(f"{sql}: {got!r} for {expected}")
    await link.close()
    return faults


with plant() as cluster:
    assert cluster.write(DB, "\n".join(f"hourly kw=1,n=7i {hour * 3600 * 10**9}" for hour in range(24))) == 204
    found = asyncio.run(faults_at(uri(cluster)))
report(found, "none was wrong")
