"""A view of `SELECT * FROM public.t JOIN u USING (…)` gives its names to other columns, and sorts by others, than its query has there.

Kind: wrong
Promise: a view goes by the places that its table's columns had when it was made (docs/use/assets.md)
Takes: plain use
Shows: every time. 0.8.0 agrees with the query.
Trigger: a table of the join is named with its schema, and the view has a list of names or a place in `ORDER BY`. The control leaves the
    schema out.
Cause: Under `*`, the planner keeps each key of `USING` with the table whose name sorts first. `tied` (crates/sql/src/general/ties.rs)
    replaces `public.t` by a subquery named `t`, which sorts otherwise, so the keys move.
Siblings: `SELECT *` itself has its columns in another order for `public.t` than for `t`.
"""

from finding import CONTROL
from rig import DB, connect, may_be_refused, plant, report

QUERY = f"SELECT * FROM {'t' if CONTROL else 'public.t'} JOIN u USING (id, time)"

faults = []
with plant() as cluster, connect(cluster) as link:
    assert cluster.write(DB, "t,id=a amps=1,kw=2,volts=3 1000\nu,id=a wind=4 1000") == 204
    wanted = link.execute(QUERY).fetchall()[0][:3]
    with may_be_refused():
        link.execute(f"CREATE VIEW named (p, q, r) AS {QUERY}")
        if (got := link.execute("SELECT p, q, r FROM named").fetchall()[0]) != wanted:
            faults.append(f"the view begins with {got}, and its query with {wanted}")
report(faults, "the view agrees with its query")
