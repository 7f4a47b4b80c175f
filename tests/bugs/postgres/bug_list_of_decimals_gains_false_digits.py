"""A list that is cast to `numeric[]` gets other digits than were bound, so a query misses rows, and a `DELETE` takes rows that it was told to keep.

Kind: loss
Promise: "A float becomes a decimal by the digits that it is shown with, so `1.005` is rounded to `1.01`" (docs/use/sql.md)
Takes: plain use
Trigger: `unnest($1::numeric[])` with 1234567.89, which becomes 1234567.8899999998. The control binds the same numbers as texts. 0.8.0 has this too.
Cause: A bound decimal of up to 15 digits is a float. `from_float` (crates/sql/src/mend/decimals.rs) mends only the cast of one float, so the items of
    a list are still multiplied by a power of ten.
Siblings: The literal `ARRAY[1.005]::DECIMAL(10, 2)[]`, on every port. A text with an offset in a list that is cast to `date[]` is still the day before.
"""

from decimal import Decimal

from finding import CONTROL
from rig import column, connect, plant, report

AMOUNTS = [Decimal(it) for it in ("1234567.89", "2345678.13", "9876543.21")]
BOUND = [[str(it) for it in AMOUNTS] if CONTROL else AMOUNTS]
LISTED = f"SELECT unnest(%s{'::text[]' if CONTROL else ''}::numeric[])"

with plant() as cluster, connect(cluster) as link:
    link.execute("CREATE TABLE amounts (amount DECIMAL(20, 2) PRIMARY KEY)")
    link.execute("CREATE TABLE copied (amount DECIMAL(38, 10) PRIMARY KEY)")
    link.execute("INSERT INTO amounts VALUES (%s), (%s), (%s)", AMOUNTS)
    got = {"IN finds": column(link, f"SELECT amount FROM amounts WHERE amount IN ({LISTED})", BOUND)}
    link.execute(f"INSERT INTO copied {LISTED}", BOUND)
    got["INSERT saves"] = column(link, "SELECT amount FROM copied")
    link.execute(f"DELETE FROM amounts WHERE amount NOT IN ({LISTED})", BOUND)
    got["DELETE of all others leaves"] = column(link, "SELECT amount FROM amounts")
report([f"{what} {' '.join(map(str, found))}" for what, found in got.items() if sorted(found) != AMOUNTS], "each amount kept its digits")
