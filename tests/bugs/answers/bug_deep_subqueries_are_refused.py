"""Subqueries that nest 20 deep get 400. 0.8.0 answers them, if slowly.

Kind: outage
Promise: a query may nest 50 levels (docs/use/sql.md)
Takes: a rare combination
Trigger: 22 subqueries within each other, or a chain of 50 `WITH` queries. The controls have 3. One that is not valid must still be refused.
Cause: DataFusion's check of a plan doubles with each level, so crates/sql/src/guard/planning.rs refused what would take it long.
"""

import rig
from rig import START, Case


def nested(depth: int, innermost: str = "SELECT 2") -> str:
    return "SELECT n FROM t WHERE n IN (" * depth + innermost + ")" * depth


def chain(links: int) -> str:
    rest = "".join(f", a{link + 1} AS (SELECT max(n) AS n FROM t WHERE n = (SELECT n FROM a{link}))" for link in range(links))
    return f"WITH a0 AS (SELECT 2 AS n){rest} SELECT n FROM a{links}"


SEVERAL = "SELECT (SELECT u.n FROM t u WHERE u.id = v.id) FROM t v"
CASES = [Case("nested", nested(22), nested(3), [(2,)]), Case("a chain", chain(50), chain(3), [(2,)])]
CASES.append(Case("a value of several rows", nested(20, SEVERAL), nested(3, "SELECT 0"), [], may_refuse=True))
rig.judge([f"t,id=a n={n}i {START + n}" for n in (1, 2, 3)], CASES)
