"""`SELECT id, avg(kw)::int … ORDER BY avg(kw)` sorts by the cast and not by the mean, so a top three has other devices.

Kind: wrong
Promise: Q1 (the whole answer, or a failure), Q6
Takes: plain use
Shows: always.
Trigger: a ranking shows a figure through a cast that has no alias, and sorts by the figure itself. With `::text`, 9 comes before 100 in a
    descending order. With `::int` or `::date`, what the cast makes equal comes in no order. In the control the cast has an alias.
Expected: the order of the figure, as in PostgreSQL.
Cause: a cast has the name of its operand. DataFusion's sort refers to the aggregate as the column `max(meter.n)`, and the select list, which is
    searched first, has the cast under that name.
Fix: give a cast in the select list a name of its own while the query is planned.
Siblings: order_by_alias_sorts_by_cast_of_its_namesake; `GROUP BY time::date, time ORDER BY time`, which sorts by the day.
"""

from finding import CONTROL, conclude
from results_rig import one_node, rows

ALIAS = " AS shown" if CONTROL else ""
with one_node() as cluster:
    assert cluster.write("plant", "meter,id=a n=9i,kw=0.1 1\nmeter,id=b n=100i,kw=0.9 1\nmeter,id=c n=20i,kw=0.5 1") == 204
    orders = {}
    for figure, kind in (("max(n)", "text"), ("avg(kw)", "int")):
        answer = rows(cluster, f"SELECT id, {figure}::{kind}{ALIAS} FROM meter GROUP BY id ORDER BY {figure} DESC, id")
        orders[figure] = "".join(row["id"] for row in answer)
conclude(set(orders.values()) != {"bca"}, f"both figures fall in the order bca, and the answers are {orders}")
