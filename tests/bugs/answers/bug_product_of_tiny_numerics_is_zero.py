"""A product of bare numerics that passes through a very small value is 0.

Kind: wrong
Promise: a query gives the right answer or fails (docs/start/guarantees.md)
Takes: plain use
Trigger: constants make a product smaller than 1e-18. The control computes in floats. 0.8.0 is right only for the last.
Cause: crates/sql/src/mend/places.rs rounded all such arithmetic to 18 places.
"""

import rig
from rig import START, Case

PRODUCTS = {
    "1e-12::numeric * 1e-12::numeric * 1e12::numeric": 1,
    "kw::numeric(4, 1) * 1e-12::numeric * 1e-12::numeric * 1000000000000": 2.5,
    "-1e-20::numeric / 4 * 100000000": -0.25,
    "1 / 1000::numeric * 1e-9::numeric * 1e-9::numeric * 1000000000": 1,
}
QUERY = "SELECT ({})::double * 1e12 FROM t".format
CASES = [Case(it, QUERY(it), QUERY(it.replace("::numeric(4, 1)", "").replace("numeric", "double")), [(size,)]) for it, size in PRODUCTS.items()]
rig.judge([f"t kw=2.5 {START}"], CASES)
