"""The median of a `DECIMAL(40, 2)` is cut to two places, and `approx_median` of a `REAL` is not exact for few values.

Kind: wrong
Promise: a percentile "of decimals is a decimal, with as many more places as the share has" (docs/use/sql.md)
Takes: plain use
Trigger: those types. The control has `DECIMAL(38, 2)` and `DOUBLE`.
Cause: The rewrites knew only decimals of 128 bits and floats of 64.
"""

import rig
from rig import START, Case

MEDIAN, ESTIMATE = "SELECT median(v::decimal({}, 2))::double FROM t", "SELECT approx_median(value::{}) FROM range(1, 1001)"
CASES = [Case("median", MEDIAN.format(40), MEDIAN.format(38), [(0.015,)]), Case("estimate", ESTIMATE.format("real"), ESTIMATE.format("double"), [(500.5,)])]
rig.judge([f"t v=0.01 {START}", f"t v=0.02 {START + 1}"], CASES)
