"""`restore --db` cannot bring back a database that has one row which is larger than a request's body may be.

Kind: outage
Promise: docs/operate/backup.md, "Restoring one database": the copy gets the tables, columns and rows
Takes: plain use, with a row of large strings that several requests have written
Shows: always. 0.8.0 has it too
Trigger: One row gets 40 strings of 900 kB, each in a request of its own, at a node that takes bodies of 32 MiB. In the control they go to 40 rows.
Cause: `Copy::read` in src/backup/one_database.rs ends a chunk only between rows, though `Rows::append` has split the row into lines. The 413 ends the command.
Siblings: the tables that come after that one are not copied either.
"""

from finding import CONTROL, conclude
from rig import command, count, folder, must, need, said, small

with small() as cluster, folder() as place:
    for n in range(40):
        need(cluster.write("plant", f't s{n}="{"x" * 900_000}" {n if CONTROL else 0}') == 204, "a write")
    must(cluster, "backup", place)
    restored = command(cluster, "restore", place, "--db", "plant", "--as", "copy")
    rows = count(cluster, "copy")
conclude(restored.returncode != 0, f"the copy has {rows} rows: {said(restored)}")
