"""`ROW(a, b) IS NULL` passes no row, and `IS NOT NULL` passes all.

Kind: wrong
Promise: a query gives the right answer or fails (docs/start/guarantees.md)
Takes: plain use
Trigger: the row is written with its keyword, or in further brackets. The control has one pair. 0.8.0 has this too.
Cause: crates/sql/src/parse/spellings.rs knew only that spelling.
"""

import rig
from rig import START, Case

QUERY = "SELECT count(*) FROM t WHERE {} {}".format
ROWS = "ROW(a, b)", "((a, b))", "(row(a, b))"
CASES = [Case(f"{row} {test}", QUERY(row, test), QUERY("(a, b)", test), [(1,)]) for row in ROWS for test in ("IS NULL", "IS NOT NULL")]
rig.judge([f"t {fields} {START + at}" for at, fields in enumerate(["a=1,b=2", "a=1", "c=1"])], CASES)
