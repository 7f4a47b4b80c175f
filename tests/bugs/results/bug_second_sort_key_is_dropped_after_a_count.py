"""`SELECT count(*), id, rank() OVER (ORDER BY count(*)) … GROUP BY id ORDER BY 1, 2` ignores its second key, so pages hold other rows.

Kind: wrong
Promise: Q1 (the whole answer, or a failure), Q6
Takes: plain use
Shows: always.
Trigger: a ranking of devices by their number of alarms has the count as its first column, and breaks ties by the device. The count is of a
    join, since one that the owners compute may be NULL by its type. The control has the device first.
Expected: ties in the order of the second key, as in PostgreSQL.
Cause: an aggregate's output is marked as unique in the places of its keys. DataFusion's `projected_constraints` takes the places of a
    projection's targets where it needs those of its sources, so the mark stays on the first column, whatever comes to stand there. Rows that
    are sorted by a unique column without NULL satisfy any longer order, so the sort is left out.
Fix: drop the constraints from the properties of aggregates, or map them by the sources.
Siblings: any window that sorts or partitions by the count; a subquery with `ORDER BY n LIMIT 10` that is sorted again by `n, id`.
"""

from finding import CONTROL, conclude
from results_rig import one_node, rows

ALARMS = {f"m{meter:02}": 1 + meter % 2 for meter in range(20)}
ITEMS = "id, count(*) AS n" if CONTROL else "count(*) AS n, id"
with one_node() as cluster:
    lines = [f"alarm,id={meter} code=1i {time}" for meter, count in ALARMS.items() for time in range(count)]
    assert cluster.write("plant", "\n".join(lines)) == 204
    rows(cluster, "CREATE TABLE fault (code BIGINT PRIMARY KEY)")
    rows(cluster, "INSERT INTO fault VALUES (1)")
    ranking = f"SELECT {ITEMS}, rank() OVER (ORDER BY count(*) DESC) AS place FROM alarm JOIN fault USING (code) GROUP BY id ORDER BY n DESC, id"
    given = [[row["id"] for row in rows(cluster, f"{ranking} {way} LIMIT 3")] for way in ("ASC", "DESC")]
meant = [["m01", "m03", "m05"], ["m19", "m17", "m15"]]
conclude(given != meant, f"with ties broken upwards and downwards, the first three are {meant}, and the answers are {given}")
