"""SQLAlchemy's `/` of integers is cut to four places, so `sum(joules / 3_600_000)` gives 0 for 0.1 kWh, and 2 faults in 30,000 are a rate of 0.

Kind: wrong
Promise: Q1; SQLAlchemy works (docs/use/postgres.md). docs/use/sql.md says that only `/` "of two integers" drops anything
Takes: plain use
Trigger: SQLAlchemy writes each such division as `a / CAST(b AS NUMERIC)`, as people do for PostgreSQL. The control casts to a float. 0.8.0 has this too.
Cause: Arrow gives a decimal quotient four more places than its dividend, and cuts the rest. crates/sql/src/mend/decimals.rs does not widen it.
Siblings: `2 / 3::numeric` is 0.6666 on every port, and an integer over a decimal column is cut likewise.
"""

import math

import sqlalchemy as sa
from finding import CONTROL
from rig import DB, plant, report, uri

faults = []
with plant() as cluster, sa.create_engine(uri(cluster, scheme="postgresql+psycopg")).connect() as link:
    assert cluster.write(DB, "\n".join(f"meter,id=a joules=300i,faults=2i,cycles=30000i {n}" for n in range(1200))) == 204
    meter = sa.Table("meter", sa.MetaData(), autoload_with=link)
    joules, failed = (sa.cast(it, sa.Double) if CONTROL else it for it in (meter.c.joules, meter.c.faults))
    for name, figure, expected in [("kWh", sa.func.sum(joules / 3_600_000), 0.1), ("rate", sa.func.max(failed / meter.c.cycles), 2 / 30_000)]:
        got = link.execute(sa.select(figure)).scalar_one()
        if not math.isclose(got, expected, rel_tol=1e-6):
            faults.append(f"{name}: {got}, not {expected}")
report(faults, "both quotients were right")
