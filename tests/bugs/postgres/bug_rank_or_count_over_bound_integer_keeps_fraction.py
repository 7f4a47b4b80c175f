"""With asyncpg, `row_number() / $1` and `sum(CASE … 1 … 0) / $1` keep their fractions, so rows are not grouped into batches.

Kind: wrong
Promise: `/` of two integers, signed or not, drops the remainder (docs/use/sql.md); asyncpg works (docs/use/postgres.md)
Takes: plain use
Shows: every run. 0.8.0 refuses them. PostgreSQL drops the remainder, as this build does for a literal
Trigger: an integer is bound beside a rank or a sum of small integers. The control casts the parameter.
Cause: a rank is unsigned, so the parameter is described as `numeric`, and a bound decimal makes a quotient a float (`of_bound` in
    crates/sql/src/mend/decimals.rs). Every `sum` is in `FRACTIONAL_ELSEWHERE`, though PostgreSQL's sum of `integer` is a `bigint`.
Siblings: `ntile`, `rank` and `dense_rank`; the sums also with a parameter that is sent without a type.
"""

import asyncio

import asyncpg
from finding import CONTROL
from rig import DB, plant, report, uri

CASES = [
    ("SELECT count(DISTINCT batch) FROM (SELECT (row_number() OVER (ORDER BY time) - 1) / $1 AS batch FROM meter) s", 3),
    ("SELECT count(DISTINCT batch) FROM (SELECT row_number() OVER (ORDER BY time) / $1 AS batch FROM meter) s", 3),
    ("SELECT sum(CASE WHEN word > 0 THEN 1 ELSE 0 END) / $1 FROM meter", 2),
]


async def faults_at(address: str) -> list[str]:
    link, faults = await asyncpg.connect(address), []
    for sql, expected in CASES:
        try:
            got = await link.fetchval(sql.replace("$1", "$1::int") if CONTROL else sql, 4)
        except (asyncpg.PostgresError, asyncpg.InterfaceError):
            if CONTROL:
                raise
            continue
        if got != expected:
            faults.append(f"{sql}: {got!r} for {expected}")
    # An unsigned field is described as `numeric`, so only a cast drops the fraction (docs/use/postgres.md).
    assert [await link.fetchval(f"SELECT max(word / {it}) FROM meter", 4) for it in ("$1", "$1::bigint")] == [2.5, 2]
    await link.close()
    return faults


with plant() as cluster:
    assert cluster.write(DB, "\n".join(f"meter word={n}u {n}" for n in range(1, 11))) == 204
    found = asyncio.run(faults_at(uri(cluster)))
report(found, "none was wrong")
