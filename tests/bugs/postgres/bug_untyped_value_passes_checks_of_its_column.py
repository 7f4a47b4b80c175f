"""A bound 9007199254740993 is still rounded into a float column, and `2025-03-01 to 2025-04-01` is saved as one date. As literals both are refused.

Kind: loss
Promise: "A whole number that no float holds exactly is refused" (docs/use/assets.md); Q51, values are cast "if nothing is cut off"
Takes: plain use
Trigger: The value is sent as text without a type, as node-postgres sends a BigInt and psycopg any text. The control writes it in the statement.
    0.8.0 refused the date.
Cause: `from_text` (crates/postgres/src/params/decode.rs) makes the float before `to_type` can check its digits, and `day_of` drops whatever follows a blank.
Siblings: A bound `1e999` is not checked either.
"""

import contextlib

import psycopg
from finding import CONTROL
from rig import column, connect, plant, report

faults = []
with plant() as cluster, connect(cluster) as link:
    link.execute("CREATE TABLE asset (id TEXT PRIMARY KEY, serial DOUBLE, serviced DATE)")
    for name, text in [("serial", "9007199254740993"), ("serviced", "2025-03-01 to 2025-04-01")]:
        insert = f"INSERT INTO asset (id, {name}) VALUES ('{name}', %s)"
        with contextlib.suppress(psycopg.DataError):
            link.execute(*([insert % f"'{text}'"] if CONTROL else [insert, [text]]))
        faults += [f"{text} was saved as {saved}" for saved in column(link, f"SELECT {name} FROM asset WHERE id = '{name}'")]
report(faults, "both were refused")
