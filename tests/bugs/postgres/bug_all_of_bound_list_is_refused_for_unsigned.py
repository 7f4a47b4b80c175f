"""`code <> ALL($1)` is refused for an unsigned field or a decimal column. 0.8.0 answered it rightly.

Kind: other
Promise: "Parameters can have the same types", and one "whose type the driver leaves open has that of the column or value that it meets" (docs/use/postgres.md)
Takes: plain use
Trigger: A list that is sent as text without a type, as node-postgres sends every list. The control writes `NOT (code = ANY($1))`.
Cause: The items are now read as `numeric` (`untyped` in crates/postgres/src/params/decode.rs), and so are decimals or floats. `<> ALL` of those is planned
    as `array_has`, which finds no common type. `unquote` (crates/sql/src/parse/arrays.rs) makes a `NOT IN` only of a quoted literal.
Siblings: The typed lists of psycopg and asyncpg, and `price = ANY($1::numeric[])`, are refused likewise, also by 0.8.0.
"""

import psycopg
from finding import CONTROL
from rig import DB, column, connect, plant, report

TEST = "NOT ({} = ANY(%s))" if CONTROL else "{} <> ALL(%s)"

faults = []
with plant() as cluster, connect(cluster) as link:
    assert cluster.write(DB, "pump,id=a code=1u 1\npump,id=b code=5u 1") == 204
    link.execute("CREATE TABLE tariff (id TEXT PRIMARY KEY, price DECIMAL(20, 2))")
    link.execute("INSERT INTO tariff VALUES ('a', 0.25), ('b', 3)")
    for table, name, listed in [("pump", "code", "{1,2}"), ("tariff", "price", "{0.25,0.75}")]:
        try:
            got = column(link, f"SELECT id FROM {table} WHERE {TEST.format(name)}", [listed])
        except psycopg.Error as error:
            got = [str(error)[:100]]
        if got != ["b"]:
            faults.append(f"{name}: {got}")
report(faults, "both were answered")
