"""A sum of decimals that are each divided by a million is 0, since each quotient is cut four places after its dividend's.

Kind: wrong
Promise: a query gives the right answer or fails (docs/start/guarantees.md)
Takes: plain use
Trigger: a decimal of few places is divided before it is summed. The control divides floats. 0.8.0 has this too.
Cause: crates/sql/src/mend/places.rs gave more places only to the quotient of an integer.
"""

import rig
from rig import START, Case

QUERY = "SELECT sum(wh::{} / {}) FROM t".format
CASES = [Case(by, QUERY("decimal(10, 1)", by), QUERY("double", by), [(0.0005,)]) for by in ("1000000", "1000000::decimal(12, 2)")]
rig.judge([f"t wh=5 {START + second}" for second in range(100)], CASES)
