"""`coalesce(sum(price * kwh) / sum(kwh), 0.0)` of decimal columns gets 400, which 0.8.0 answers.

Kind: outage
Promise: Q1; an upgrade keeps what worked (docs/operate/upgrading.md)
Takes: plain use
Trigger: a quotient whose dividend's type has over 28 whole digits, as a sum of products has, meets a float constant in a choice, or a decimal of over 14 places.
    The control casts the dividend to DECIMAL(30, 5).
Cause: `of_quotient` in crates/sql/src/mend/places.rs leaves such a quotient as Decimal256(76, 14), which has no common type with a narrow decimal of more places.
Siblings: a sum or a comparison of it with `a / b * c`.
"""

import math

from finding import CONTROL
from rig import one_node, report, save, send, sql

MEAN = ("CAST(sum(price * kwh) AS DECIMAL(30, 5))" if CONTROL else "sum(price * kwh)") + " / sum(kwh)"
CASES = [(f"coalesce({MEAN}, 0.0)", 3.5), (f"CASE WHEN sum(kwh) = 0 THEN 0.0 ELSE {MEAN} END", 3.5), (f"{MEAN} + max(kwh / 1000 * price)", 4.7)]
faults = {}
with one_node() as cluster:
    save(cluster, "first v=1 1")
    sql(cluster, "CREATE TABLE bills (id TEXT PRIMARY KEY, price DECIMAL(12, 2), kwh DECIMAL(12, 3))")
    sql(cluster, "INSERT INTO bills VALUES ('a', 2, 100), ('b', 4, 300)")
    for figure, expected in CASES:
        status, body = send(cluster, f"SELECT {figure} AS x FROM bills", form="csv")
        faults[figure] = "" if status == 200 and math.isclose(float(body.split()[1]), expected) else f"{status} {body[:120]}"
report(faults)
