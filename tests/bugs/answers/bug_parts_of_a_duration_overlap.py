"""An outage of 25 hours and 30 minutes has 1 day and 25 hours as its parts, so the usual `day * 24 + hour` gives 49.

Kind: wrong
Promise: Q1. An equal interval has the parts 1, 1 and 30, and so has this difference in `to_char` and on PostgreSQL's port
Takes: plain use
Trigger: `date_part` or `extract` of the difference of two times. The control takes the parts of a written interval. 0.8.0 has this too.
Cause: That difference is one of Arrow's durations, for which each part is the whole length in that unit. Nothing in crates/sql/src/mend converts it.
"""

import rig
from rig import DAY, START, Case

LINES = [f"outage,id=a down=true {START}", f"outage,id=a down=false {START + DAY + 5400}"]
QUERY = "SELECT date_part('day', span) * 24 + date_part('hour', span), date_part('minute', span) FROM (SELECT {} AS span FROM outage GROUP BY id)".format

rig.judge(LINES, [Case("hours and minutes", QUERY("max(time) - min(time)"), QUERY("interval '1 day 1 hour 30 minutes'"), [(25, 30)], may_refuse=True)])
