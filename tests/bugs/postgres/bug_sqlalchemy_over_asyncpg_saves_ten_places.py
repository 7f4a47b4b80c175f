"""SQLAlchemy over asyncpg saves 0.123456789012345678 in a `DECIMAL(38, 18)` as 0.123456789000000000, and a smaller value as 0.

Kind: loss
Promise: A decimal "is rounded to the places" of its column (docs/use/assets.md); reflection works (docs/use/postgres.md)
Takes: plain use
Trigger: An `INSERT` through a reflected table. The control declares the column's digits in the program. 0.8.0 has this too.
Cause: `format_type` (crates/postgres/src/catalog/mod.rs) shows every decimal as a bare `numeric`, so SQLAlchemy writes `$1::NUMERIC`. In PostgreSQL that
    keeps all digits. The planner takes it for `DECIMAL(38, 10)`.
Siblings: On every port, `1.234e-13::numeric` is 0, and `round(x::numeric, 12)` has ten places. Reflection also hides a column's digits from other tools.
"""

import asyncio
from decimal import Decimal

import sqlalchemy as sa
from finding import CONTROL
from rig import column, connect, plant, report, uri
from sqlalchemy.ext.asyncio import create_async_engine

FACTORS = {"a": Decimal("0.123456789012345678"), "b": Decimal("0.000000000004183")}


def insert(link: sa.Connection) -> None:
    declared = [sa.Column("factor", sa.Numeric(38, 18))] if CONTROL else []
    table = sa.Table("calibration", sa.MetaData(), *declared, autoload_with=link)
    for name, factor in FACTORS.items():
        link.execute(table.insert().values(id=name, factor=factor))


async def save(address: str) -> None:
    engine = create_async_engine(address)
    async with engine.begin() as link:
        await link.run_sync(insert)
    await engine.dispose()


with plant() as cluster, connect(cluster) as plain:
    plain.execute("CREATE TABLE calibration (id TEXT PRIMARY KEY, factor DECIMAL(38, 18))")
    asyncio.run(save(uri(cluster, scheme="postgresql+asyncpg")))
    saved = column(plain, "SELECT factor FROM calibration ORDER BY id")
report([f"{sent} was saved as {got}" for sent, got in zip(FACTORS.values(), saved, strict=True) if sent != got], "each factor kept its digits")
