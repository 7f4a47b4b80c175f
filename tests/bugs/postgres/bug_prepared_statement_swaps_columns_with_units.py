"""After a field is renamed, asyncpg's prepared `SELECT *, …` gives the wind as `Power (kW)`, and the power as `Wind (m/s)`. 0.8.0 had it right.

Kind: wrong
Promise: A later run with other columns gets "`cached plan must not change result type`, upon which drivers prepare it again" (docs/use/postgres.md)
Takes: plain use, and a rename
Trigger: Fields with brackets in their names, and two expressions without an alias that differ only by their parameters. The control gives them aliases.
Cause: Equal samples give the two expressions one name, so `is_renamed` holds in `places_in` (crates/postgres/src/rows.rs). Then any name with a `(`
    passes for any other at its place.
"""

import asyncio

import asyncpg
from cluster import Cluster
from finding import CONTROL
from rig import DB, plant, report, uri

LOW, HIGH = ("AS low", "AS high") if CONTROL else ("", "")
QUERY = f'SELECT *, "Wind (m/s)" * $1 {LOW}, "Wind (m/s)" * $2 {HIGH} FROM turbine'


async def wind_after_rename(cluster: Cluster) -> float:
    link = await asyncpg.connect(uri(cluster))
    await link.fetchrow(QUERY, 0.9, 1.1)
    cluster.command("field", "rename", "--db", DB, "turbine", "Power (kW)", "Yield (kW)").check_returncode()
    row = await link.fetchrow(QUERY, 0.9, 1.1)
    await link.close()
    return row["Wind (m/s)"]


with plant() as cluster:
    assert cluster.write(DB, r"turbine,id=a Power\ (kW)=600,Wind\ (m/s)=7 1") == 204
    wind = asyncio.run(wind_after_rename(cluster))
report([] if wind == 7 else [f"the wind is {wind}, not 7"], "the wind is still 7")
