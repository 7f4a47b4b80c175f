"""A quotient of decimals without places, and a mean of decimals, are cut four places after their operand's.

Kind: wrong
Promise: a query gives the right answer or fails (docs/start/guarantees.md)
Takes: plain use
Trigger: the query casts to a decimal of few places. The control casts to a float. 0.8.0 has this too.
Cause: crates/sql/src/mend/places.rs passed over means, and over all decimals without places, since some stand for integers.
"""

import rig
from rig import START, Case, kept

VALUES = {
    "sum(n::{} / 1000000)": 0.000002,
    "sum(n)::{} / 3": 0.666666667,
    "avg(n::{})": 0.666666667,
    "avg(n::{} + 1000000000000000) / avg(n::{} + 1000000000000000)": 1,
    "(SELECT max(mean) FROM (SELECT avg(n::{}) OVER () AS mean FROM t))": 0.666666667,
}
QUERY = "SELECT max(x) FROM (SELECT {} AS x FROM t)".format
CASES = [
    Case(value.replace("{}", kind), QUERY(value.replace("{}", kind)), QUERY(value.replace("{}", "double")), [(expected,)])
    for value, expected in VALUES.items()
    for kind in ("decimal(12)", "decimal(12, 2)")
]
CASES.append(kept("integers", "SELECT max((word + 1) / 3), avg(word + 1) FROM t", [(2, 8)]))
CASES.append(
    kept("integers of an outer row", "SELECT max(n) FROM (SELECT n, word + 1 AS w FROM t) x WHERE EXISTS (SELECT 1 FROM t WHERE t.n + 1 = w / 3)", [(1,)])
)
rig.judge([f"t n={min(at, 1)}i,word=7u {START + at}" for at in range(3)], CASES)
