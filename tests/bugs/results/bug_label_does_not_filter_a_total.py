"""`WHERE` on the label of a total, as in `SELECT 'north' AS site, count(*) … UNION ALL …`, leaves that total in the answer as 0 or NULL.

Kind: wrong
Promise: Q1 (the whole answer, or a failure), AV16
Takes: plain use
Shows: always.
Trigger: a view has one row of totals for each table, with a label. A dashboard picks one by its label, and gets every label: the others with a
    count of 0 and a mean of NULL. The control's branches group by their label.
Expected: only the row whose label passes, as in PostgreSQL.
Cause: DataFusion's `push_down_filter` puts the label's constant into the condition, which then names no column. At an aggregate it pushes down
    each condition all of whose columns are keys, and that holds of one with none. Without `GROUP BY`, an aggregate gives a row of no rows.
Fix: keep every condition above an aggregate that has no keys, or has the empty grouping set.
Siblings: the total's row of `ROLLUP` and `CUBE`; one branch alone, with no union; `NULL AS site`; an outer join whose other side is known to
    be empty; a condition of nothing but a subquery, as `HAVING (SELECT max(kw) FROM north) > 1000`. A `DELETE` that picks its rows by such a
    query takes too many.
"""

from finding import CONTROL, conclude
from results_rig import one_node, rows

GROUP = " GROUP BY 1" if CONTROL else ""
with one_node() as cluster:
    assert cluster.write("plant", "north kw=10 1\nnorth kw=30 2\nsouth kw=5 1") == 204
    branches = [f"SELECT '{site}' AS site, count(*) AS readings, avg(kw) AS kw FROM {site}{GROUP}" for site in ("north", "south")]
    rows(cluster, f"CREATE VIEW totals AS {' UNION ALL '.join(branches)}")
    picked = rows(cluster, "SELECT * FROM totals WHERE site = 'north' ORDER BY site")
    (least,) = rows(cluster, "SELECT min(readings) AS least FROM totals WHERE site <> 'south'")
conclude(picked != [{"site": "north", "readings": 2, "kw": 20.0}] or least != {"least": 2}, f"the totals of north: {picked}, and {least}")
