"""asyncpg without its cache saves 2.75 as 2, when a refused INSERT is sent again after its column was made a float.

Kind: wrong
Promise: an open parameter has the type "of the column or value that it meets" (docs/use/postgres.md)
Takes: plain use
Trigger: the driver refuses a value after its statement was described. Another connection makes the table anew, and the same text is parsed and described again.
    The control sends another statement between. 0.8.0 refuses the second INSERT.
Cause: `parse` in crates/postgres/src/session/extended.rs keeps the earlier statement, and the new Describe takes its types for declared ones.
Siblings: none known.
"""

import asyncio
import contextlib

import asyncpg
from finding import CONTROL
from rig import plant, post, report, uri

INSERT = "INSERT INTO ratings VALUES ($1, $2)"


async def load(address: str) -> None:
    link = await asyncpg.connect(address, statement_cache_size=0)
    for kind, value in [("BIGINT", "n/a"), ("DOUBLE", 2.75)]:
        assert post(cluster, "DROP TABLE IF EXISTS ratings")[0] == 200
        assert post(cluster, f"CREATE TABLE ratings (id TEXT PRIMARY KEY, mw {kind})")[0] == 200
        if CONTROL:
            await link.fetch("SELECT 1")
        with contextlib.suppress(asyncpg.PostgresError):
            await link.execute(INSERT, "a", value)
    await link.close()


with plant() as cluster:
    asyncio.run(load(uri(cluster)))
    _, saved = post(cluster, "SELECT mw FROM ratings")
report([] if "2.75" in saved or (saved == "[]" and not CONTROL) else [f"2.75 was saved as {saved}"], f"saved {saved}")
