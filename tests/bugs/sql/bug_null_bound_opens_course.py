"""A bound on time that is NULL selects no row, yet `increase` answers as if that bound were absent.

Kind: wrong
Promise: docs/use/historian.md
Takes: plain use
Shows: always
Trigger: `time >= (SELECT max(time) …)` of no rows, beside two constant bounds. The control has `time >= NULL`.
Expected: no rows, as in 0.6.0.
Got: 45, with a count of 0.
Cause: crates/sql/src/courses/rewrite.rs joins the bounds with `greatest` and `least`, which skip NULL, and reads the points on either side.
"""

import rig
from rig import START, Case

# Every ten minutes from 00:00 to 03:00. The counter rises by 1 a minute, and the state changes every twenty minutes, last to Stop.
LINES = [f'm,id=a kwh={100 + n * 10},kw={n},units={n}i,state="{"Run" if n % 4 < 2 else "Stop"}" {START + n * 600}' for n in range(19)]
USED = "SELECT id, increase(kwh) FROM m WHERE time >= {} AND time > '2025-03-01T00:15:00Z' AND time < '2025-03-01T01:00:00Z' GROUP BY id".format

rig.judge(LINES, [Case("no such event", USED("(SELECT max(time) FROM m WHERE state = 'Fault')"), USED("NULL"), [])])
