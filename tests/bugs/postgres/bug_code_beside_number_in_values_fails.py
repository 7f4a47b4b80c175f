"""With asyncpg, `VALUES ($1), (5)` fails for `'007'`.

Kind: outage
Promise: what 0.8.0 answered rightly stays answered
Takes: plain use
Trigger: that value. The control binds `'7'`.
Cause: The column was described as a number, and the leading zero then made it text.
"""

import asyncio

import asyncpg
from finding import CONTROL
from rig import plant, report, uri


async def fetch(address: str) -> object:
    link = await asyncpg.connect(address)
    try:
        return [row[0] for row in await link.fetch("VALUES ($1), (5)", "7" if CONTROL else "007")]
    except asyncpg.PostgresError as error:
        return error
    finally:
        await link.close()


with plant() as cluster:
    got = asyncio.run(fetch(uri(cluster)))
report([] if got == [7, 5] else [repr(got)], "7 and 5")
