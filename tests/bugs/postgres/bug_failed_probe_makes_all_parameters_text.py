"""asyncpg is told `text` for every parameter, also in `time >= $3`, if a key of `GROUP BY` is repeated under another number. 0.8.0 answered that.

Kind: other
Promise: A parameter whose type is open "has that of the column or value that it meets"; of one that is used twice, "its first place gives its type"
    (docs/use/postgres.md)
Takes: plain use
Trigger: `SELECT kw > $1 … GROUP BY kw > $2`, as a builder of queries numbers them, or `time >= $1 AND time < $1 + interval '1 day'`, which 0.8.0 refused
    too. The control casts the parameters.
Cause: The query that asks for the types (crates/postgres/src/params/places.rs) cannot be planned: the two keys get different tags, and the sum is replaced
    by its interval. `unless_refused` (params/infer.rs) hides that, and no parameter learns what it meets.
Siblings: node-postgres gets "Cannot coerce arithmetic expression" for the same forms.
"""

import asyncio
from datetime import datetime

import asyncpg
from finding import CONTROL
from rig import DB, plant, report, uri

FLOAT, TIME = ("::float8", "::timestamp") if CONTROL else ("", "")
DAY = datetime.fromisoformat("1970-01-01")
CASES = {
    "a repeated key": (f"SELECT count(*), kw > $1{FLOAT} FROM turbine WHERE time >= $3 GROUP BY kw > $2{FLOAT}", 2.5, 2.5, DAY),
    "a day from a start": (f"SELECT count(*) FROM turbine WHERE time >= $1 AND time < $1{TIME} + interval '1 day'", DAY),
}


async def faults(address: str) -> list[str]:
    link, found = await asyncpg.connect(address), []
    for name, case in CASES.items():
        try:
            assert await link.fetchval(*case) == 1
        except asyncpg.PostgresError as error:
            found.append(f"{name}: {error}")
    await link.close()
    return found


with plant() as cluster:
    assert cluster.write(DB, "turbine,id=a kw=600 1") == 204
    refused = asyncio.run(faults(uri(cluster)))
report(refused, "both were answered")
