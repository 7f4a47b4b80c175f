"""In `(id, revision) IN (SELECT $1, max(revision) …)`, the text `007` becomes the number 7, so a `DELETE` also takes the row of the key `7`.

Kind: loss
Promise: A parameter whose type is open "has that of the column or value that it meets" (docs/use/postgres.md)
Takes: plain use
Trigger: A row that is compared with a subquery which selects a parameter. Where some key is no number, or with asyncpg, it is refused instead.
    The control casts the parameter. 0.8.0 had it right.
Cause: `alike` (crates/postgres/src/params/places.rs) is given all the subquery's columns as peers of one another, and not of the row's items.
"""

from finding import CONTROL
from rig import column, connect, plant, report

with plant() as cluster, connect(cluster) as link:
    link.execute("CREATE TABLE asset (id TEXT PRIMARY KEY, revision BIGINT)")
    link.execute("INSERT INTO asset VALUES ('007', 2), ('7', 2), ('8', 2)")
    link.execute(f"DELETE FROM asset WHERE (id, revision) IN (SELECT %s{'::text' if CONTROL else ''}, max(revision) FROM asset)", ["007"])
    left = column(link, "SELECT id FROM asset ORDER BY id")
report([] if left == ["7", "8"] else [f"the delete of 007 left {left}"], "only 007 was deleted")
