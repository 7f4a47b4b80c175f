"""`to_hex(coalesce(word, 0))` of an unsigned field gets 400, and an `INSERT` of that value makes a float field.

Kind: other
Promise: integers stay exact (docs/sql.md)
Takes: plain use
Trigger: a default without quotes. The control writes `'0'`. 0.8.0 has this too.
Cause: DataFusion coerces an unsigned and a signed integer to a decimal.
"""

import rig
from rig import START, Case

QUERY = "SELECT to_hex(coalesce(word, {})) FROM t".format
rig.judge([f"t word=10u {START}"], [Case("to_hex", QUERY(0), QUERY("'0'"), [("a",)])])
