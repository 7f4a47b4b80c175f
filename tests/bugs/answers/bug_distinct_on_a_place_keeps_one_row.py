"""`SELECT DISTINCT ON (1) id, kw` gives one row for all devices.

Kind: wrong
Promise: a query gives the right answer or fails (docs/start/guarantees.md)
Takes: plain use
Trigger: the number of a column. The control names it.
Cause: The planner takes the number for a constant.
"""

import rig
from rig import Case

QUERIES = [
    "SELECT count(*) FROM (SELECT DISTINCT ON ({}) id, kw FROM t)",
    "SELECT sum(kw) FROM (SELECT DISTINCT ON ({0}) id, kw FROM t ORDER BY {0}, time DESC)",
    "SELECT count(*) FROM (SELECT DISTINCT ON ({}) * FROM t)",
]
CASES = [Case(query, query.format(1), query.format("id"), [(2,)], may_refuse=" * " in query) for query in QUERIES]
rig.judge(["t,id=a kw=5 1", "t,id=a kw=1 2", "t,id=b kw=1 1"], CASES)
