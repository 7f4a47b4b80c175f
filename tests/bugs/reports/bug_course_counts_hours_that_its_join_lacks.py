"""A state or a step that is joined to the hours 0 to 4 counts all 24, if its device sends no point in the others.

Kind: wrong
Promise: a condition on the calendar "leaves those times out exactly", and "periods from a join" get 400 (docs/use/historian.md)
Takes: plain use
Trigger: `JOIN shift USING (hour)` with a table of some hours, and a device that reports only changes. The control writes `WHERE hour < 5`. 0.8.0 has this too.
Cause: crates/sql/src/courses/covered.rs checks that each point finds a period, but not the time between the points or after the last.
Siblings: a line between points at 00:00 and 03:00 counts the hours 1 and 2 that the table lacks.
"""

from finding import CONTROL
from rig import START, one_node, report, save, send, sql

ROWS = "(SELECT *, date_part('hour', time) AS hour FROM t) AS x " + ("WHERE hour < 5 AND" if CONTROL else "JOIN shift USING (hour) WHERE")
faults = {}
with one_node() as cluster:
    save(cluster, f"t,id=a kw=10,code=2i {START}", f"t,id=a kw=10,code=2i {START + 3600}")
    sql(cluster, "CREATE TABLE shift (hour BIGINT PRIMARY KEY)")
    sql(cluster, "INSERT INTO shift VALUES (0), (1), (2), (3), (4)")
    for call, expected in [("duration_in(code, 2)", 18000.0), ("integral(kw, interval '1 hour', method => 'step')", 50.0)]:
        status, body = send(cluster, f"SELECT {call} AS x FROM {ROWS} time >= '2025-03-01' AND time < '2025-03-02' GROUP BY id", form="csv")
        faults[call] = "" if body == f"x\n{expected}\n" or (status == 400 and not CONTROL) else f"{body!r}, not {expected}"
report(faults)
