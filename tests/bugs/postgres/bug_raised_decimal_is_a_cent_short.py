"""`UPDATE tariff SET price = price * 1.15` on a `DECIMAL(10, 2)` saves some prices a cent short, such as 0.11 for 0.10, also with a bound decimal.

Kind: wrong
Promise: a query gives the right answer or fails (docs/start/guarantees.md). A decimal is rounded to its places (docs/use/assets.md).
Takes: plain use
Shows: every time. 0.8.0 has it for about as many prices, but others, and refused the untyped parameter.
Trigger: a decimal column times a number with a fraction, written or bound as a decimal. The control casts that number to a decimal.
Cause: Such a number is a float, so the product is one (crates/sql/src/mend/decimals.rs, `meet`): 0.10 * 1.15 is 0.11499999999999999.
That is then rounded by its shown digits (crates/assets/src/convert.rs). The manual says that such a number is a float, but not this.
Siblings: `price + 0.2 <= 0.3` misses 0.10, and `price % 0.05` is 0.04999999999999931 for 12.50.
"""

from decimal import ROUND_HALF_UP, Decimal

from finding import CONTROL
from rig import column, connect, may_be_refused, plant, report

CENT, FACTOR = Decimal("0.01"), Decimal("1.15")
PRICES = [cents * CENT for cents in range(1, 2001)]

faults = []
with plant() as cluster, connect(cluster) as link:
    link.execute("CREATE TABLE tariff (id BIGINT PRIMARY KEY, price DECIMAL(10, 2))")
    for factor, values in ("1.15", None), ("%s", [FACTOR]), ("%s", [str(FACTOR)]):
        link.execute("INSERT OR REPLACE INTO tariff VALUES " + ", ".join(f"({at}, {price})" for at, price in enumerate(PRICES)))
        with may_be_refused():
            link.execute(f"UPDATE tariff SET price = price * {factor}{'::decimal(3, 2)' if CONTROL else ''}", values)
            saved = zip(PRICES, column(link, "SELECT price FROM tariff ORDER BY id"), strict=True)
            if wrong := [(old, new) for old, new in saved if new != (old * FACTOR).quantize(CENT, ROUND_HALF_UP)]:
                faults.append(f"by {values or factor}, {len(wrong)} of {len(PRICES)} prices are wrong: {wrong[0][0]} became {wrong[0][1]}")
report(faults, "every price is rounded from its exact product")
