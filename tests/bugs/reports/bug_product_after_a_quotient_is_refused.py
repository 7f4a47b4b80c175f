"""`wh / 1000 * price * fx * vat` of decimal columns gets 400, and so do other products after a quotient that 0.8.0 answers.

Kind: outage
Promise: Q1; an upgrade keeps what worked (docs/operate/upgrading.md)
Takes: plain use
Trigger: a quotient is multiplied by several decimals. The control computes in floats.
Cause: `of_product` in crates/sql/src/mend/places.rs widens only the left factor. Coercion then gives both the places of the longer one, so they double with
    each factor: 28, 56, 112. And it knows a quotient only by its having just 14 places, so a product of one, or a mean of some, stays narrow and overflows.
Siblings: `avg(cost / kwh) * sum(kwh) * max(fx)`.
"""

import math

from finding import CONTROL
from rig import one_node, report, save, send, sql

COLUMNS = {"wh": (12, 1), "price": (10, 5), "fx": (10, 4), "vat": (4, 2), "cost": (12, 2)}
CASES = [
    ("wh / 1000 * price * fx * vat", 1_250_000),
    ("(wh / 1000 * fx) * (1 + vat / 100 * fx)", 2_250_000),
    ("avg(cost / wh) * sum(wh) * max(fx)", 1_000_000),
]
faults = {}
with one_node() as cluster:
    save(cluster, "first v=1 1")
    columns = ", ".join(f"{name} {'DOUBLE' if CONTROL else f'DECIMAL{size}'}" for name, size in COLUMNS.items())
    sql(cluster, f"CREATE TABLE bills (id TEXT PRIMARY KEY, {columns})")
    sql(cluster, "INSERT INTO bills VALUES ('a', 200000000, 0.5, 10, 1.25, 100000)")
    for figure, expected in CASES:
        status, body = send(cluster, f"SELECT {figure} AS x FROM bills", form="csv")
        faults[figure] = "" if status == 200 and math.isclose(float(body.split()[1]), expected) else f"{status} {body[:120]}"
report(faults)
