"""With a bound 0, `coalesce(word, $1)` of an unsigned field makes a float field in a new table, halves 7 to 3.5, and is refused by `to_hex`.

Kind: wrong
Promise: Q7, `/` of two integers drops the remainder; a parameter whose type is open "has that of the column or value that it meets" (docs/use/postgres.md)
Takes: plain use
Trigger: The default is sent as text without a type, as by node-postgres. The control writes `'0'` in the statement. 0.8.0 had all three right.
Cause: An unsigned field is `numeric` on this port, and `decimal` (crates/postgres/src/params/decode.rs) keeps a whole number a decimal.
Siblings: `coalesce(sum(n), $1)` of a signed field makes a float field too. A literal 0 without quotes divides rightly, and has the other two faults.
"""

import psycopg
from finding import CONTROL
from rig import DB, column, connect, plant, report

WORD, BOUND = ("coalesce(word, '0')", None) if CONTROL else ("coalesce(word, %s)", ["0"])

faults = []
with plant() as cluster, connect(cluster) as link:
    assert cluster.write(DB, "pump,id=a word=7u 1") == 204
    link.execute(f"INSERT INTO filled (time, id, word) SELECT time, id, {WORD} FROM pump", BOUND)
    if isinstance(column(link, "SELECT word FROM filled")[0], float):
        faults.append("the new field is a float")
    for value, expected in [(f"{WORD} / 2", 3), (f"to_hex({WORD})", "7")]:
        try:
            [got] = column(link, f"SELECT {value} FROM pump", BOUND)
        except psycopg.Error as error:
            got = f"the error {error.sqlstate}"
        if got != expected:
            faults.append(f"{value} gave {got}")
report(faults, "the integers stayed so")
