"""`INSERT INTO turbine SELECT time, $1 AS id, kw …` saves the tag `12` as `12.0`, and asyncpg's 1.5 as 1. 0.8.0 saved the tags rightly.

Kind: loss
Promise: Q49, columns go by name or by a list; Q51, values are cast to the table's types "if nothing is cut off" (docs/use/sql.md)
Takes: plain use
Trigger: An `INSERT … SELECT` into time series without a list of columns, in another order than that of `*`. Any text from psycopg or node-postgres will
    do. The statement succeeds, and `007` and `7` become one series. The control lists the columns.
Cause: `filling` (crates/postgres/src/params/question.rs) notes each parameter's place, and `columns` (params/infer.rs) gives it the type of the table's
    column at that place. But the statement matches the columns of time series by name.
Siblings: A string field is respelt likewise, and `on` or `y` becomes `true` at the place of a boolean.
"""

import asyncio

import asyncpg
from finding import CONTROL
from rig import DB, column, connect, plant, report, uri


async def save_fraction(address: str) -> None:
    link = await asyncpg.connect(address)
    await link.execute(f"INSERT INTO pump {'(time, id, kw)' if CONTROL else ''} SELECT time, id, $1 AS kw FROM pump", 1.5)
    await link.close()


faults = []
with plant() as cluster, connect(cluster) as link:
    assert cluster.write(DB, "turbine,id=old kw=600 1\npump,id=a kw=9,starts=5i 1") == 204
    for name in ("12", "007", "7"):
        link.execute(f"INSERT INTO turbine {'(time, id, kw)' if CONTROL else ''} SELECT time, %s AS id, kw FROM turbine WHERE id = 'old'", [name])
    if (tags := column(link, "SELECT id FROM turbine ORDER BY id")) != ["007", "12", "7", "old"]:
        faults.append(f"the tags are {tags}")
    try:
        asyncio.run(save_fraction(uri(cluster)))
        if (saved := column(link, "SELECT kw FROM pump")) != [1.5]:
            faults.append(f"1.5 was saved as {saved}")
    except asyncpg.DataError:
        assert not CONTROL
report(faults, "each value was saved as it was bound")
