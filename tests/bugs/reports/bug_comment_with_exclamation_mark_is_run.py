"""The text of a comment that begins with `/*!` is run as SQL, so a condition that was commented out still deletes rows.

Kind: loss
Promise: AV8 and PG4: a DELETE takes the rows that it names, and in SQL and PostgreSQL all of `/* ... */` is a comment.
Takes: a rare combination: SQL in a comment that begins with an exclamation mark
Shows: 3 of 3
Trigger: `DELETE FROM asset WHERE id = 'WT2' /*! OR id = 'WT1' */`. The control has a blank before the mark.
Cause: crates/sql/src/parse/mod.rs:72 reads tokens in the parser's generic dialect, which opens such comments as MySQL does. No page says so.
Siblings: Queries and views, on every port. crates/sql/src/parse/changes.rs and crates/postgres/src/lexer.rs take the same text for a comment, so
    by the code the port's limit on a statement's depth does not count it. `/*! Daily report */ SELECT 1` gets a syntax error.
"""

from finding import CONTROL, conclude
from rig import one_node, save, send, sql

with one_node() as cluster:
    save(cluster, "first v=1 1")
    sql(cluster, "CREATE TABLE asset (id TEXT PRIMARY KEY)")
    sql(cluster, "INSERT INTO asset VALUES ('WT1'), ('WT2')")
    status, said = send(cluster, f"DELETE FROM asset WHERE id = 'WT2' /*{' ' * CONTROL}! OR id = 'WT1' */")
    assert status == 200 or not CONTROL, said
    left = [row["id"] for row in sql(cluster, "SELECT id FROM asset")]
conclude("WT1" not in left, f"the DELETE of WT2 left {left}")
