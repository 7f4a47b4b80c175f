"""With asyncpg, `kw::real = $1` misses its row, and 7.5 is cut to 7 beside an hour that a stored view extracts.

Kind: wrong
Promise: asyncpg works (docs/use/postgres.md); a query gives the right answer or fails (docs/start/guarantees.md)
Takes: plain use
Trigger: the parameter's type is left to the server. The control casts it. 0.8.0 has these too.
Cause: A value of 32 bits went to the engine as a float of 64 (crates/postgres/src/params/decode.rs). What has a fraction in PostgreSQL was
    looked for in the statement's text.
"""

import asyncio

import asyncpg
from finding import CONTROL
from rig import DB, connect, plant, report, uri

CASES = [
    ("meter WHERE kw::real = $1", "$1::real", 0.1),
    ("meter WHERE kw::real <= $1", "$1::real", 0.1),
    ("meter WHERE kw::real = ANY($1)", "$1::real[]", [0.1, 0.2]),
    ("hours WHERE hour < $1", "$1::float8", 7.5),
    ("hours WHERE hour * 60 < $1", "$1::float8", 420.5),
]


async def faults_at(address: str) -> list[str]:
    link, faults = await asyncpg.connect(address), []
    for rows, cast, value in CASES:
        got = await link.fetchval("SELECT count(*) FROM " + (rows.replace("$1", cast) if CONTROL else rows), value)
        faults += [] if got == 1 else [f"{rows}: {got} rows"]
    await link.close()
    return faults


with plant() as cluster:
    assert cluster.write(DB, f"meter kw=0.1 {7 * 3600}000000000") == 204
    connect(cluster).execute("CREATE VIEW hours AS SELECT extract(hour FROM time) AS hour FROM meter")
    found = asyncio.run(faults_at(uri(cluster)))
report(found, "each found its row")
