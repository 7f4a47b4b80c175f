"""A statement that sets a decimal column computes otherwise than its query: 1000 / 7.5 is saved as 133.30, and a float keeps four places.

Kind: wrong
Promise: a `DOUBLE` has "always 64 bits", and a decimal "is rounded to the places" (docs/use/assets.md). A statement saves what its query answers.
Takes: plain use
Trigger: an `UPDATE … FROM` or `INSERT … SELECT` names a decimal column, and a subquery has a literal with more digits than a float shows,
    such as pi to 20 places, a rate printed by `%.17g`, or a time in nanoseconds. The control has short literals. 0.8.0 saves what the query answers.
Cause: `keep_long_numbers` (crates/statements/src/values.rs) makes such a literal a decimal in every subquery, though it is not what is saved.
    Arithmetic above it is then that of decimals, also for the other rows of its `VALUES`, and for columns that are no decimals.
Siblings: `pi * pi` gets 400. A quotient of two integers keeps four places of its remainder.
"""

from finding import CONTROL
from rig import START, one_node, report, save, sql

RATE, PI, NANOS = ("11.7", "3.141592653589793", "1740787200923") if CONTROL else ("11.699999999999999", "3.14159265358979323846", "1740787200923456789")
RATES = f"(VALUES ('NOK', {RATE}), ('DKK', 7.5)) r(id, rate)"
QUERIES = {
    "rates": f"SELECT id, 1000 * (1 / rate) AS price, 1 / rate AS factor FROM {RATES}",
    "circle": f"WITH k AS (SELECT {PI} AS pi) SELECT 'a' AS id, 1 / pi * 100000 AS price, 1 / pi AS factor FROM k",
    "seconds": f"SELECT 'a' AS id, 1 AS price, n / 1000000000 AS factor FROM (SELECT {NANOS} AS n)",
}

faults = {}
with one_node() as cluster:
    save(cluster, f"t v=1 {START}")
    for table, query in QUERIES.items():
        sql(cluster, f"CREATE TABLE {table} (id TEXT PRIMARY KEY, price DECIMAL(12, 2), factor DOUBLE)")
        if table == "rates":
            sql(cluster, "INSERT INTO rates (id, price) VALUES ('NOK', 1000), ('DKK', 1000)")
            sql(cluster, f"UPDATE rates SET price = price * (1 / rate), factor = 1 / rate FROM {RATES} WHERE rates.id = r.id")
        else:
            sql(cluster, f"INSERT INTO {table} {query}")
        meant = [row | {"price": round(row["price"], 2)} for row in sql(cluster, f"{query} ORDER BY id")]
        saved = sql(cluster, f"SELECT * FROM {table} ORDER BY id")
        faults[table] = "" if saved == meant else f"saved {saved}, not {meant}"
report(faults)
