"""`SELECT time::date AS day, max(time) AS time … GROUP BY 1 ORDER BY time` sorts by the day, so a `LIMIT` gives other rows than the latest.

Kind: wrong
Promise: Q1 (the whole answer, or a failure), Q6
Takes: plain use
Shows: always.
Trigger: a query groups by a cast of a column, gives another result that column's name, and sorts by that result, by its name or its place.
    So the hours of `time::date AS day, date_trunc('hour', time) AS time` come in no order within their day. The control's alias is another.
Expected: the rows sorted by the result of that name, as in PostgreSQL.
Cause: a cast has the name of its column, so the aggregate's key is called `meter.time`. DataFusion's `rewrite_sort_cols_by_aggs` qualifies the
    sort's `time` against the tables below, gets that text, and finds the cast under it in the select list.
Fix: leave a sort key alone that is already a column of the select list, or give casts among the keys names of their own.
Siblings: `code::text AS label, count(*) AS code … ORDER BY 2 DESC`. Two casts of one column among the keys, as `time::date, time::time`, get 400
    with "duplicate unqualified field name".
"""

from finding import CONTROL, conclude
from results_rig import HOUR, START, one_node, rows

NAME = "seen" if CONTROL else "time"
with one_node() as cluster:
    lines = [f"meter,id=m{meter} kw=1 {START + hour * HOUR}" for meter in range(10) for hour in range(meter + 1)]
    assert cluster.write("plant", "\n".join(lines)) == 204
    sql = f"SELECT time::date AS day, id, max(time) AS {NAME} FROM meter GROUP BY 1, 2 ORDER BY {NAME} DESC, id LIMIT 3"
    latest = [row["id"] for row in rows(cluster, sql)]
conclude(latest != ["m9", "m8", "m7"], f"the meters that were heard last are m9, m8 and m7, and the answer is {latest}")
