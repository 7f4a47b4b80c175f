"""Beside a sum of integers, moving sums of floats, percentiles and extremes come out wrong.

Kind: wrong
Promise: docs/use/sql.md
Takes: plain use
Shows: always, as in 0.6.0
Trigger: the same SELECT or window also sums integers. The controls sum them as floats.
Expected: the control's rows.
Got: 200, with 0 for a moving sum of 2, a percentile cut to six digits, and NaN as the least value.
Cause: `finish` in crates/sql/src/mend/mod.rs gave its other rules the projection that `exact_sums` had put above the node.
"""

from rig import START, Case, judge

QUERIES = [
    ("a moving sum", "SELECT sum({}) OVER p, sum(v) OVER p FROM t WINDOW p AS (ORDER BY time ROWS 1 PRECEDING) ORDER BY time DESC LIMIT 1", (4, 2)),
    ("a percentile", "SELECT sum({}), round(percentile_cont(0.6666666666) WITHIN GROUP (ORDER BY w)) FROM t", (6, 1e9)),
    ("extremes", "SELECT sum({}), min(w / w), max(w / w) FROM t", (6, 1, "NaN")),
]
LINES = [f"t n=1i,v={v},w={w} {START + at}" for at, (v, w) in enumerate([(1e20, 0), (1, 0), (1, 3e9)])]
judge(LINES, [Case(name, sql.format("n + 1"), sql.format("n + 1.0"), [row]) for name, sql, row in QUERIES])
