"""A token that has lost its grant goes on fetching that database's rows from a suspended portal.

Kind: leak
Promise: "Losing a grant has the same effects on that database" (docs/operate/securing.md)
Takes: plain use
Shows: always
Trigger: A reader opens two of asyncpg's cursors, which are portals, and fetches a row of each. The operator drops the database of one with `--now`.
    The other, whose grant stands, must go on. The control drops nothing, and both must.
Cause: As in bug_fetch_outlives_its_grant.py, for `Execute`.
Siblings: None that are known.
"""

import asyncio

import asyncpg
from finding import CONTROL, conclude
from rig import User, need, run, small, token, uri


async def rest_of_billing() -> int:
    link = await asyncpg.connect(uri(token(cluster, "reader", "--read", "plant,billing"), "plant"))
    await link.transaction().start()
    plant, billing = [await link.cursor(f"SELECT v FROM {db}.public.m") for db in ("plant", "billing")]
    need(await plant.fetchrow() and await billing.fetchrow(), "the first rows")
    if not CONTROL:
        run(cluster, "database", "drop", "billing", "--now")
    need(len(await plant.fetch(2000)) == 999, "the portal whose grant stands to go on")
    try:
        return len(await billing.fetch(2000))
    except asyncpg.InsufficientPrivilegeError:
        return 0


with small() as cluster:
    for db in ("plant", "billing"):
        need(User(cluster).write(db, "\n".join(f"m v={n}i {n}" for n in range(1000))) == 204, "a write")
    count = asyncio.run(rest_of_billing())

conclude(count != 999 * CONTROL, f"the portal over billing gave {count} more rows")
