"""A token that has lost its grant goes on fetching that database's name and usage from a cursor.

Kind: leak
Promise: "A statement goes on only while it has every grant that it has used, and so do its cursor…" (docs/operate/securing.md)
Takes: a rare combination
Trigger: A reader holds cursors over `system.usage` and `pg_database`, and one of its databases is dropped with `--now`. The control drops another's.
Cause: A listing asked which databases the token may read, and noted none of them in its permit (crates/sql/src/source/permit.rs).
Siblings: `system.queries`, whose texts can name other databases.
"""

from finding import CONTROL, conclude
from rig import User, connect, fetched, need, run, small, token

with small() as cluster:
    for db in ("plant", "billing", "other"):
        need(User(cluster).write(db, "m v=1 1") == 204, "a write")
    link, tables = connect(token(cluster, "reader", "--read", "plant,billing"), "plant"), {"a": "system.usage", "b": "pg_database"}
    for cursor, table in tables.items():
        link.execute(f"DECLARE {cursor} CURSOR WITH HOLD FOR SELECT * FROM {table}")
    run(cluster, "database", "drop", "other" if CONTROL else "billing", "--now")
    counts = [len(fetched(link, f"FETCH ALL FROM {cursor}")) for cursor in tables]
    need([len(fetched(link, f"SELECT * FROM {table}")) for table in tables.values()] == [1 + CONTROL] * 2, "new listings")

conclude(counts != [2 * CONTROL] * 2, f"the cursors gave {counts} rows")
