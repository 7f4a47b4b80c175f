"""`to_hex(coalesce(word, 0))` of an unsigned field gets 400, and an `INSERT` of that value makes a float field.

Kind: other
Promise: integers stay exact (docs/use/sql.md)
Takes: plain use
Trigger: a default without quotes. The control writes `'0'`. 0.8.0 has this too.
Cause: DataFusion coerces an unsigned and a signed integer to a decimal.
"""

import rig
from rig import START, Case

QUERY = "SELECT to_hex(coalesce(word, {})) FROM t".format
COPIES = [f"INSERT INTO {table} SELECT time, coalesce(word, {default}) AS word FROM t" for table, default in (("bare", 0), ("quoted", "'0'"))]
TYPE = "SELECT arrow_typeof(word) FROM {}".format
CASES = [Case("to_hex", QUERY(0), QUERY("'0'"), [("a",)]), Case("INSERT", TYPE("bare"), TYPE("quoted"), [("UInt64",)])]
rig.judge([f"t word=10u {START}"], CASES, COPIES)
