"""Where several series share their first time, `first` of a boolean is `true` if any is, and in InfluxDB 1.6 `false` if any is.

Kind: wrong
Promise: Q19: "Windlass answers InfluxQL as InfluxDB 1.6 does, apart from the differences below" (docs/reference/influxql.md), which lack this one
Takes: plain use
Shows: always
Trigger: Two turbines report at one time, and only one is running. In the control the one that stands reports a second earlier.
Expected: `false`, with the turbine that stands, whichever that is, as in InfluxDB 1.6.7.
Got: `true`, with the other turbine. So the order of the tags does not decide either.
Cause: `rank` in crates/influxql/src/run/reduce.rs gives every tie to the greater value. InfluxDB does so for `last`, and for `first` of other types.
Siblings: The same in each bucket of `GROUP BY time`.
"""

from finding import CONTROL
from rig import T0, compare

LINES, CASES = [], {}
for stands, runs in ("a", "b"), ("b", "a"):
    LINES += [f"t{stands},id={stands} running=false {T0}", f"t{stands},id={runs} running=true {T0 + CONTROL}"]
    CASES |= {f"SELECT first(running) FROM t{stands}": [[0, False]], f"SELECT first(running), id FROM t{stands}": [[0, False, stands]]}
compare(LINES, CASES)
