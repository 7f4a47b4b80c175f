"""The time that is left of an interval has a day too many, and hours below zero: 50 hours are 3 days and -22 hours.

Kind: wrong
Promise: "The difference of two times has days, hours below 24 and so on, also after a default or a sum" (docs/use/sql.md)
Takes: plain use
Shows: 3 runs of 3. 0.8.0 is wrong too, with 5 days and -70 hours
Trigger: a difference of three days is taken from `interval '5 days 2 hours'`. The control adds the interval to a time first.
Cause: `parts_of_duration` (crates/sql/src/mend/times.rs) carries whole days out of the result's nanoseconds, and leaves parts of opposite signs.
Siblings: none tried.
"""

import rig
from rig import DAY, START, Case

PARTS = "SELECT extract(day FROM x), extract(hour FROM x) FROM (SELECT {} AS x FROM t)".format
LEFT = Case("time left", PARTS("interval '5 days 2 hours' - (max(time) - min(time))"), PARTS("min(time) + interval '5 days 2 hours' - max(time)"), [(2, 2)])
rig.judge([f"t v=1 {START}", f"t v=1 {START + 3 * DAY}"], [LEFT])
