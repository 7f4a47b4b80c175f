"""With asyncpg, a bound 0.5 becomes 0 beside a sum or an hour that comes from a union's later branch, `VALUES` or an array.

Kind: wrong
Promise: asyncpg works (docs/use/postgres.md); a query gives the right answer or fails (docs/start/guarantees.md)
Takes: plain use
Shows: every run. 0.8.0 refuses all four, and PostgreSQL answers them rightly
Trigger: the parameter is described as an integer, and asyncpg cuts a float that is given for one. The control casts the parameter.
Cause: `Fractions` (crates/postgres/src/params/fractions.rs) joins the columns of branches by name and not by place, and does not
    look into `VALUES`, `unnest` or a subscript.
Siblings: bug_bound_fraction_is_cut_beside_renamed_sum.py.
"""

import asyncio

import asyncpg
from finding import CONTROL
from rig import DB, plant, report, uri

HOUR = "extract(hour FROM timestamp '2025-03-01 14:00')"
CASES = [
    "SELECT max(total * $1) FROM (SELECT n AS total FROM meter UNION ALL SELECT sum(n) FROM meter) s",
    f"SELECT h * $1 FROM (VALUES ({HOUR})) v(h)",
    f"SELECT h * $1 FROM unnest(ARRAY[{HOUR}]) v(h)",
    "SELECT (array_agg(total))[1] * $1 FROM (SELECT sum(n) AS total FROM meter) s",
]


async def faults_at(address: str) -> list[str]:
    link, faults = await asyncpg.connect(address), []
    for sql in CASES:
        try:
            got = await link.fetchval(sql.replace("$1", "$1::float8") if CONTROL else sql, 0.5)
        except (asyncpg.PostgresError, asyncpg.InterfaceError):
            if CONTROL:
                raise
            continue
        if got != 7:
            faults.append(f"{sql}: {got!r} for 7")
    await link.close()
    return faults


with plant() as cluster:
    assert cluster.write(DB, "meter,id=a n=7i 1\nmeter,id=a n=7i 2") == 204
    found = asyncio.run(faults_at(uri(cluster)))
report(found, "none was wrong")
