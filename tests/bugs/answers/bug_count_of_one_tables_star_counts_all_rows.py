"""`count(alarm.*)` after a left join is 1 for a turbine without any alarm, and `count(DISTINCT alarm.*)` is always 1.

Kind: wrong
Promise: Q1; Q6, what is not carried out is refused and never ignored; "`count(DISTINCT *)`, which was 1, gets 400" (CHANGELOG.md)
Takes: plain use
Trigger: A `*` with a table's name, which in PostgreSQL counts that table's rows. The control counts a column. 0.8.0 has this too.
Cause: The planner makes a constant of either `*`. `of_call` (crates/sql/src/parse/clauses.rs) looks only for the bare one, and only under `DISTINCT`.
"""

import rig
from rig import START, Case

LINES = [f"turbine,id=a kw=1 {START}", f"turbine,id=b kw=2 {START}", f"alarm,id=a code=1i {START}", f"alarm,id=a code=2i {START + 1}"]
JOINED = "SELECT t.id, count({}) FROM turbine t LEFT JOIN alarm ON alarm.id = t.id GROUP BY t.id ORDER BY t.id".format
DISTINCT = "SELECT count(DISTINCT {}) FROM alarm".format
CASES = {"after a left join": (JOINED, [("a", 2), ("b", 0)]), "under DISTINCT": (DISTINCT, [(2,)])}

rig.judge(LINES, [Case(name, query("alarm.*"), query("alarm.code"), rows, may_refuse=True) for name, (query, rows) in CASES.items()])
