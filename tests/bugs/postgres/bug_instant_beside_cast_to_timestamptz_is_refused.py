"""asyncpg cannot bind a time with a zone in `time::timestamptz > $1` or `now() > $1`, which it can with 0.8.0.

Kind: outage
Promise: an upgrade keeps what worked (docs/operate/upgrading.md)
Takes: plain use
Trigger: an open parameter meets `now()` or a cast to timestamptz. The control casts the parameter.
Cause: crates/postgres/src/params/infer.rs goes by the engine's type, which has no zone there, so the parameter is described as `timestamp`.
Siblings: none known.
"""

import asyncio
from datetime import UTC, datetime

import asyncpg
from finding import CONTROL
from rig import plant, report, uri


async def faults_at(address: str) -> list[str]:
    link, faults = await asyncpg.connect(address), []
    for test in ("time::timestamptz < $1", "now() > $1"):
        try:
            got = await link.fetchval(f"SELECT count(*) FROM first WHERE {test}{'::timestamptz' * CONTROL}", datetime(2020, 1, 1, tzinfo=UTC))
        except asyncpg.PostgresError as error:
            got = error
        if got != 1:
            faults.append(f"{test}: {got}")
    await link.close()
    return faults


with plant() as cluster:
    found = asyncio.run(faults_at(uri(cluster)))
report(found, "both were answered")
