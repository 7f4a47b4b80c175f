"""`integral` of an expression fails on a row outside the range, however far away, though that row cannot affect the answer.

Kind: other
Promise: docs/use/historian.md
Takes: plain use
Shows: always
Trigger: an integer division whose divisor was 0 once, two hours before the range. The control divides floats.
Expected: the area, as 0.6.0 gave.
Got: 400, Divide by zero error.
Cause: the scan for the point before the range, in crates/sql/src/courses/rewrite.rs, computes the value for rows other than the nearest.
"""

import rig
from rig import START, Case

# Every ten minutes from 00:00 to 03:00. The counter rises by 1 a minute, and the state changes every twenty minutes, last to Stop.
LINES = [f'm,id=a kwh={100 + n * 10},kw={n},units={n}i,state="{"Run" if n % 4 < 2 else "Stop"}" {START + n * 600}' for n in range(19)]
AREA = "SELECT id, round(integral({})) FROM m WHERE time >= '2025-03-01T02:00:00Z' GROUP BY id".format

rig.judge(LINES, [Case("a zero long before", AREA("units * 2 / units"), AREA("kw * 2 / kw"), [("a", 7200)])])
