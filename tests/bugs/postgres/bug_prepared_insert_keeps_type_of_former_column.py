"""After a float column has become text, a connection that was open before saves the text `00123` as `123.0`. 0.8.0 saved it rightly.

Kind: loss
Promise: Q51; a parameter whose type is open "has that of the column or value that it meets" (docs/use/postgres.md)
Takes: plain use, and a field or a table that is made anew with another type
Trigger: psycopg prepares an `INSERT` by itself after five runs. Another client then replaces the table. The control prepares nothing.
Cause: `inferred` (crates/postgres/src/session/extended.rs) is set once for a statement's life, though its client was never told those types.
Siblings: A field of time series that is renamed away, and is then written as a string.
"""

from finding import CONTROL
from rig import column, connect, plant, report

INSERT = "INSERT INTO asset VALUES (%s, %s)"

with plant() as cluster, connect(cluster) as operator, connect(cluster, prepare_threshold=None if CONTROL else 5) as program:
    operator.execute("CREATE TABLE asset (id TEXT PRIMARY KEY, serial DOUBLE)")
    for number in range(8):
        program.execute(INSERT, [f"WT{number}", "500"])
    operator.execute("DROP TABLE asset; CREATE TABLE asset (id TEXT PRIMARY KEY, serial TEXT)")
    program.execute(INSERT, ["WT1", "00123"])
    [saved] = column(operator, "SELECT serial FROM asset")
report([] if saved == "00123" else [f"00123 was saved as {saved}"], "the text was saved as it was bound")
