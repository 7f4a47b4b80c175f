"""A correlated count loses the devices that have no rows, if its `HAVING` calls `random()`.

Kind: wrong
Promise: a query gives the right answer or fails (docs/start/guarantees.md)
Takes: a rare combination
Trigger: that call. The control has a constant. A further correlated subquery there must be right or refused.
Cause: crates/sql/src/mend/one_row.rs left such a subquery to DataFusion, whose join has no row where nothing matches.
"""

from rigs import rig_of

sql = rig_of("sql")
FEW = "(SELECT count(*) AS n FROM alarm a WHERE a.id = t.id HAVING count(*) < 5 + {})"
FORMS = [f"SELECT id FROM t {rest}".format for rest in (f"WHERE EXISTS {FEW}", f"WHERE {FEW} < 2", f", LATERAL {FEW} l")]
CASES = [sql.Case(form("random()"), form("random()"), form(0.5), [("a",), ("b",)]) for form in FORMS]
NESTED = "(SELECT max(kw) FROM t u WHERE u.id = t.id)"
CASES += [sql.Case(form(NESTED), form(NESTED), form(0.5), [("a",), ("b",)], may_refuse=True) for form in FORMS]
sql.judge(["t,id=a kw=1 1", "t,id=b kw=1 1", "alarm,id=a code=1i 1"], CASES)
