"""`UPDATE sim SET iccid = 89470000000000000123, firmware = 1.10` saves the texts `8.947e19` and `1.1`, where `INSERT … VALUES` keeps both.

Kind: loss
Promise: Q51, values are cast to the table's types "if nothing is cut off" (docs/use/sql.md)
Takes: plain use
Trigger: A number without quotes for a text column, in an `UPDATE` or an `INSERT … SELECT`. psycopg2 writes Python's numbers so. PostgreSQL keeps the
    digits. The control quotes them. 0.8.0 has this too.
Cause: crates/statements/src/edit.rs calls `quote_literal` only for numeric columns, and `keep_digits` only for decimals. So the planner reads a float.
Siblings: A bound `Decimal('1.50')` is saved in a text column as `1.5`.
"""

from finding import CONTROL
from rig import connect, may_be_refused, plant, report

TEXTS = ("89470000000000000123", "1.10")
ICCID, FIRMWARE = (f"'{it}'" if CONTROL else it for it in TEXTS)

with plant() as cluster, connect(cluster) as link:
    link.execute("CREATE TABLE sim (id TEXT PRIMARY KEY, iccid TEXT, firmware TEXT)")
    link.execute(f"INSERT INTO sim VALUES ('VALUES', {ICCID}, {FIRMWARE}), ('UPDATE', {ICCID}, {FIRMWARE})")
    with may_be_refused():
        link.execute(f"UPDATE sim SET iccid = {ICCID}, firmware = {FIRMWARE} WHERE id = 'UPDATE'")
    with may_be_refused():
        link.execute(f"INSERT INTO sim SELECT 'SELECT', {ICCID}, {FIRMWARE}")
    rows = link.execute("SELECT id, iccid, firmware FROM sim").fetchall()
report([f"{row[0]} saved {row[1:]}" for row in rows if row[1:] != TEXTS], "each kept its digits")
