"""`round(avg(price / qty) * sum(qty), 2) - avg(price)` on decimal columns gets "Cannot coerce arithmetic expression Decimal256(76, 2) - …".

Kind: other
Promise: decimals can be computed with (docs/use/sql.md), and what 0.8.0 answered rightly is still answered
Takes: plain use
Shows: every time. 0.8.0 and PostgreSQL answer all of these.
Trigger: a product of a mean of quotients meets a decimal that has more places. The control casts that mean to `DECIMAL(18, 10)`.
Cause: A quotient has 38 digits, so its mean is widened to 256 bits (crates/sql/src/mend/integers.rs), and a product of that has all 76.
    DataFusion finds no common type for it and a decimal with more places, as a mean now has. `of_result` (crates/sql/src/mend/places.rs)
    steps in only past 18 places.
Siblings: a second product has 56 places, and is refused beside any long decimal, also in `CASE`, `coalesce` and `greatest`.
"""

import psycopg
from finding import CONTROL
from rig import column, connect, plant, report

MEAN = "avg(price / qty)" + ("::decimal(18, 10)" if CONTROL else "")
CASES = [
    (f"round({MEAN} * sum(qty), 2) - avg(price)", 16),
    (f"round({MEAN}, 2) * sum(qty) - avg(price)", 16),
    (f"round({MEAN}, 2) * sum(qty) - sum(price / qty)", 24),
    (f"greatest(round({MEAN} * sum(qty), 2), avg(price))", 32),
    (f"round({MEAN} * sum(qty), 2) / avg(price)", 2),
]

faults = []
with plant() as cluster, connect(cluster) as link:
    link.execute("CREATE TABLE sale (id BIGINT PRIMARY KEY, price DECIMAL(10, 2), qty DECIMAL(10, 0))")
    link.execute("INSERT INTO sale VALUES (1, 12, 4), (2, 20, 4)")
    for figure, wanted in CASES:
        try:
            if (got := column(link, f"SELECT {figure} FROM sale")) != [wanted]:
                faults.append(f"{figure} is {got} for {wanted}")
        except psycopg.Error as error:
            faults.append(f"{figure}: {error}")
report(faults, "all are answered")
