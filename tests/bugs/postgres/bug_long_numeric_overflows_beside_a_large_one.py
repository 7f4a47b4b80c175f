"""A long fraction that is cast to a bare `NUMERIC` is refused beside a number of millions, in a comparison, choice, union or array.

Kind: outage
Promise: an upgrade keeps what worked (docs/operate/upgrading.md); psycopg works (docs/use/postgres.md)
Takes: plain use
Shows: every run, since the fix of bug_long_bound_numeric_is_cut_to_ten_places.py. 0.8.0 answers all rightly
Trigger: `Decimal(1) / 3000` has 31 places, which leave 7 of 38 digits for the whole part. It is put into the text, as psycopg2 does,
    or bound in an array. The control has a short fraction.
Cause: `of_bare_numeric` (crates/sql/src/mend/places.rs) keeps all places. Only arithmetic is then widened, and `widen`
    (crates/sql/src/mend/decimals.rs) widens a meeting only for an integer, not for another decimal.
Siblings: `BETWEEN`, `IN`, `nullif`, `lag`'s default, `VALUES`, `%`, and a product with `(SELECT $1::numeric)`; the same over Flight.
    A float such as `0.1 + 0.2 - 0.3` has 32 places.
"""

import math
from decimal import Decimal

import psycopg
from finding import CONTROL
from rig import connect, plant, report

SMALL, LARGE = Decimal("0.0003") if CONTROL else Decimal(1) / 3000, Decimal("25000000.50")
CASES = [
    ("SELECT count(*) FROM site WHERE cost > %s::numeric", [SMALL], 1),
    ("SELECT greatest(cost, %s::numeric) FROM site", [SMALL], LARGE),
    ("SELECT coalesce(cost, %s::numeric) FROM site", [SMALL], LARGE),
    ("SELECT sum(cost) FROM (SELECT cost FROM site UNION ALL SELECT %s::numeric) s", [SMALL], LARGE + SMALL),
    ("SELECT round(x * x) FROM (SELECT greatest(cost, rate) AS x FROM site, (SELECT %s::numeric AS rate) r) s", [SMALL], LARGE * LARGE),
    ("SELECT sum(x) FROM unnest(%s::numeric[]) u(x)", [[0.25 if CONTROL else 0.1 + 0.2 - 0.3, 25000000.5]], LARGE),
]

faults = []
with plant() as cluster, connect(cluster) as link:
    link.execute("CREATE TABLE site (id TEXT PRIMARY KEY, cost DECIMAL(12, 2))")
    link.execute(f"INSERT INTO site VALUES ('north', {LARGE})")
    for sql, values, expected in CASES:
        try:
            [(got,)] = (link if "unnest" in sql else psycopg.ClientCursor(link)).execute(sql, values)
            if not math.isclose(got, expected, rel_tol=1e-7):
                faults.append(f"{sql}: {got!r} for {expected}")
        except psycopg.Error as error:
            faults.append(f"{sql}: {error}")
report(faults, "all were answered")
