"""`gross / (1 + vat / 100)` of decimal columns gets 400, and so does a view of it that 0.8.0 stored and answered.

Kind: outage
Promise: Q1; an upgrade keeps what worked (docs/operate/upgrading.md); "A quotient has four more places than its dividend, and at least 14" (docs/use/sql.md)
Takes: plain use
Trigger: a decimal or an integer is divided by a decimal of over ten places, which every quotient now is. The control writes `gross * 100 / (100 + vat)`. 0.8.0 answers both.
Cause: `of_quotient` in crates/sql/src/mend/places.rs casts the dividend to Decimal256(76, 10) and leaves the divisor narrow. Their common type would need over 76 digits.
Siblings: `cost / (wh / 1000)`, and a divisor that is a column of DECIMAL(20, 12).
"""

import math

from finding import CONTROL
from rig import one_node, report, save, send, sql

CASES = [
    ("gross / (1 + vat / 100)", "gross * 100 / (100 + vat)", 100),
    ("gross / (wh / 1000)", "gross * 1000 / wh", 50),
    ("gross / fine", "gross / CAST(fine AS DECIMAL(20, 10))", 250),
]
faults = {}
with one_node() as cluster:
    save(cluster, "first v=1 1")
    sql(cluster, "CREATE TABLE bills (id TEXT PRIMARY KEY, gross DECIMAL(12, 2), vat DECIMAL(4, 1), wh DECIMAL(12, 1), fine DECIMAL(20, 12))")
    sql(cluster, "INSERT INTO bills VALUES ('a', 125, 25, 2500, 0.5)")
    for trigger, control, expected in CASES:
        status, body = send(cluster, f"SELECT {control if CONTROL else trigger} AS x FROM bills", form="csv")
        faults[trigger] = "" if status == 200 and math.isclose(float(body.split()[1]), expected) else f"{status} {body}"
report(faults)
