"""`DISTINCT ON (1)` keeps one row for each value of another column, if that column's alias is the name of the first.

Kind: wrong
Promise: a query gives the right answer or fails (docs/start/guarantees.md)
Takes: plain use
Shows: always
Trigger: `SELECT DISTINCT ON (1) a AS b, b AS a`, where `a` has two values and `b` three. The control has other aliases.
Cause: crates/sql/src/parse/sorting.rs put the item's column in the number's place, where the planner took that name for an alias.
"""

import rig
from rig import START, Case

LINES = [f"t a={a}i,b={b}i {START + n}" for n, (a, b) in enumerate([(1, 10), (1, 20), (2, 30), (2, 30)])]
FORMS = {
    "a count": ("SELECT count(*) FROM (SELECT DISTINCT ON (1) a AS {}, b AS {} FROM t)", [(2,)]),
    "the second place": ("SELECT count(*) FROM (SELECT DISTINCT ON (2) a AS {}, b AS {} FROM t)", [(3,)]),
    "in order": ("SELECT DISTINCT ON (1) a AS {}, b AS {} FROM t ORDER BY 1, 2 DESC", [(1, 20), (2, 30)]),
    "in brackets": ("SELECT count(*) FROM (SELECT DISTINCT ON (1) (a) AS {}, b AS {} FROM t)", [(2,)]),
    "computed": ("SELECT count(*) FROM (SELECT DISTINCT ON (1) a + 1 AS {}, b AS {} FROM t)", [(2,)]),
    "in groups": ("SELECT count(*) FROM (SELECT DISTINCT ON (1) a AS {}, b AS {} FROM t GROUP BY t.a, t.b)", [(2,)]),
}
rig.judge(LINES, [Case(name, it.format("b", "a"), it.format("x", "y"), rows) for name, (it, rows) in FORMS.items()])
