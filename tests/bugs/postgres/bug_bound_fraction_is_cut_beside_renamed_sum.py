"""With asyncpg, a bound 0.5 becomes 0 beside a sum or an hour that comes through a list of names, `s.*`, brackets or an outer query.

Kind: wrong
Promise: asyncpg works (docs/use/postgres.md); a query gives the right answer or fails (docs/start/guarantees.md)
Takes: plain use
Shows: every run. 0.8.0 refuses the first, and has the others too. PostgreSQL answers all rightly
Trigger: the parameter is described as an integer, and asyncpg cuts a float that is given for one. The control casts the parameter.
Cause: `Fractions` (crates/postgres/src/params/fractions.rs) passes over the names after an alias, `QualifiedWildcard`, `NestedJoin`,
    the scopes around a subquery, and stored views. What it cannot trace counts as a true integer.
Siblings: a parameter that is sent without a type is refused in those places.
"""

import asyncio

import asyncpg
from finding import CONTROL
from rig import DB, connect, plant, report, uri

SUMS = "SELECT id, sum(n) AS total FROM meter GROUP BY id"
CASES = [
    "WITH s(id, total) AS (SELECT id, sum(n) FROM meter GROUP BY id) SELECT total * $1 FROM s",
    f"WITH s AS ({SUMS}), u AS (SELECT s.* FROM s) SELECT total * $1 FROM u",
    f"WITH s AS ({SUMS}) SELECT total * $1 FROM (s JOIN (SELECT DISTINCT id FROM meter) m USING (id))",
    f"WITH s AS ({SUMS}) SELECT count(*) * 7 FROM s WHERE EXISTS (SELECT 1 FROM meter m WHERE m.id = s.id AND m.n <= total * $1)",
    "SELECT total * $1 FROM sums",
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
    connect(cluster).execute(f"CREATE VIEW sums AS {SUMS}")
    found = asyncio.run(faults_at(uri(cluster)))
report(found, "none was wrong")
