"""`increase` refuses `date_trunc` of a time that is converted with AT TIME ZONE, which 0.6.0 answered and the changelog allows.

Kind: other
Promise: docs/use/historian.md
Takes: plain use
Shows: always
Trigger: PostgreSQL's way to write a local day. The control uses `tz`.
Expected: 180 in one day.
Got: 400, increase cannot tell when the groups begin and end.
Cause: `Search::shift` in crates/sql/src/courses/grid.rs does not follow the conversion.
"""

import rig
from rig import START, Case

# Every ten minutes from 00:00 to 03:00. The counter rises by 1 a minute, and the state changes every twenty minutes, last to Stop.
LINES = [f'm,id=a kwh={100 + n * 10},kw={n},units={n}i,state="{"Run" if n % 4 < 2 else "Stop"}" {START + n * 600}' for n in range(19)]
USED = "SELECT increase(kwh) FROM m GROUP BY id, date_trunc('day', {})".format

rig.judge(LINES, [Case("two zones", USED("time AT TIME ZONE 'UTC' AT TIME ZONE 'Europe/Oslo'"), USED("tz(time, 'Europe/Oslo')"), [(180,)])])
