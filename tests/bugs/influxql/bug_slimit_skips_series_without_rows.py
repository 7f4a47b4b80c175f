"""`SLIMIT` and `SOFFSET` count only series that have rows, so pages hold other devices than in InfluxDB, and shift with the data.

Kind: wrong
Promise: Q19
Takes: plain use
Shows: always
Trigger: devices a, b and c, of which a fails the test of a field; pages of two series are asked for. The control's test lets a pass.
Expected: as in InfluxDB 1.6, which picks series before it tests fields: b on the first page and c on the second.
Got: b and c on the first page and nothing on the second, as in release 0.5.0. docs/reference/influxql.md does not list the difference.
Cause: crates/influxql/src/run/plain.rs:145 and run/calls.rs:165 skip a series without rows before it is numbered.
"""

from finding import CONTROL
from rig import T0, compare

QUERY = f"SELECT v FROM t WHERE v > {0 if CONTROL else 1} GROUP BY id SLIMIT 2"
compare(
    [f"t,id={name} v={value} {T0}" for value, name in enumerate("abc", 1)],
    {QUERY: [["a", 0, 1], ["b", 0, 2]][0 if CONTROL else 1 :], f"{QUERY} SOFFSET 2": [["c", 0, 3]]},
)
