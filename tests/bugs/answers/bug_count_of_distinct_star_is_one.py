"""`count(DISTINCT *)` is 1 for any rows.

Kind: wrong
Promise: Q1, a query "gives the whole answer or fails"
Takes: plain use
Shows: always
Trigger: `DISTINCT` before the star. A 400 would do. The control counts the rows of a `SELECT DISTINCT *`.
Cause: The planner puts the constant 1 in the star's place, and keeps `DISTINCT`.
"""

import rig
from rig import START, Case

CASE = Case("two rows", "SELECT count(DISTINCT *) FROM t", "SELECT count(*) FROM (SELECT DISTINCT * FROM t)", [(2,)], may_refuse=True)
rig.judge([f"t v={n} {START + n}" for n in range(2)], [CASE])
