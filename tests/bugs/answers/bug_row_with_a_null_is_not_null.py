"""`(a, b) IS NOT NULL` passes rows in which `b` is NULL, and `(a, b) IS NULL` passes none.

Kind: wrong
Promise: a query gives the right answer or fails (docs/start/guarantees.md)
Takes: plain use
Trigger: a row is tested. The control tests each value. 0.8.0 has this too.
Cause: DataFusion's planner makes a struct of the row, which is never NULL.
"""

import rig
from rig import START, Case

QUERY = "SELECT count(*) FROM t WHERE {}".format
CASES = [Case(test, QUERY(f"(a, b) {test}"), QUERY(f"a {test} AND b {test}"), [(1,)]) for test in ("IS NULL", "IS NOT NULL")]
rig.judge([f"t {fields} {START + at}" for at, fields in enumerate(["a=1,b=2", "a=1", "c=1"])], CASES)
