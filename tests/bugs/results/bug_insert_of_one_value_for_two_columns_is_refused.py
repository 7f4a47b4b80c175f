"""`INSERT INTO asset (id, starts, faults) SELECT id, 0, 0 …` gets 400 with "Projections require unique expression names".

Kind: other
Promise: AV6, Q49 (`INSERT` takes a query)
Takes: plain use
Shows: always.
Trigger: two columns get the same value, such as 0, NULL or `now()`, or a value and its cast. The statement lists its columns, so the query's
    names mean nothing. In the control they have aliases.
Expected: the rows are saved, as in PostgreSQL.
Cause: crates/statements plans the query as it stands, and DataFusion refuses two results of one name. `UPDATE` names its values by their places.
Fix: name each unnamed item by its place, where the columns go by their places.
Siblings: the same into a time series; `max(time)::date, max(time)`.
"""

from finding import CONTROL, conclude
from results_rig import one_node, rows, send

with one_node() as cluster:
    assert cluster.write("plant", "meter,id=a kw=1 1\nmeter,id=b kw=2 1") == 204
    rows(cluster, "CREATE TABLE asset (id TEXT PRIMARY KEY, starts BIGINT, faults BIGINT)")
    status, body = send(cluster, f"INSERT INTO asset (id, starts, faults) SELECT id, 0, 0{' AS faults' if CONTROL else ''} FROM meter GROUP BY id")
    saved = rows(cluster, "SELECT * FROM asset ORDER BY id")
conclude(saved != [{"id": meter, "starts": 0, "faults": 0} for meter in "ab"], f"{status} {body[:160]!r}, and the table has {saved}")
