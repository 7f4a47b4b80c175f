"""A product of three small values that are cast to `numeric`, such as hours times power times price, is refused as an overflow.

Kind: other
Promise: what 0.8.0 answered rightly is still answered: 0.8.1 "only mends bugs" (CHANGELOG.md)
Takes: plain use
Shows: every time. 0.8.0 answers each rightly.
Trigger: one factor is a float of 16 digits, such as 1/60, or an integer over a `numeric`. The control computes in floats and casts last.
Cause: A constant now keeps all its places under a bare `NUMERIC`, and an integer's quotient has ten (crates/sql/src/mend/places.rs).
A product's places add up, in 128 bits, so 18 + 10 + 10 leave no whole digit.
Siblings: a sum of billions and a cast residue such as 5.55e-17, and a product of four quotients.
"""

import psycopg
from finding import CONTROL
from rig import DB, column, connect, plant, report

CASES = [
    ("sum(%s::numeric * kw::numeric * price::numeric)", [1 / 60], 31.25),
    ("%s::numeric * %s::numeric * %s::numeric * count(*)", [200 / 3, 1 / 7, 1.1 * 1.1], 23.05),
    ("count(*) FILTER (WHERE kw > 1000) / count(*)::numeric * sum(kw)::numeric * 1000000::numeric", None, 1_250_000_000),
    ("count(*) * 1000000000 + %s::numeric", [0.1 + 0.2 - 0.3], 2_000_000_000),
]

faults = []
with plant() as cluster, connect(cluster) as link:
    assert cluster.write(DB, "t kw=1500,price=0.75 1\nt kw=1000,price=0.75 2") == 204
    for value, values, expected in CASES:
        sql = f"SELECT round(({value.replace('::numeric', '::float8')})::numeric, 2) FROM t" if CONTROL else f"SELECT round({value}, 2) FROM t"
        try:
            got = float(column(link, sql, values)[0])
        except psycopg.ProgrammingError as error:
            got = str(error)[:90]
        if got != expected:
            faults.append(f"{value} gave {got}")
report(faults, "each product is right")
