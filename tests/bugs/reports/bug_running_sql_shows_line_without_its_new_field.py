"""A SQL `SELECT *` that runs in parts shows a line that was written meanwhile without its new field.

Kind: wrong
Promise: during a write, a query "may see some of its lines and not others" (docs/start/guarantees.md), which is not part of a line
Takes: plain use
Trigger: after the first rows of a window query over 2 million rows, lines with an old field and a new one are written. In the control that field is not new.
Cause: `scan_alike` (crates/sql/src/session.rs) leaves out the series of a new tag, and does not look for rows with a new field.
"""

from http.client import HTTPException, HTTPResponse

from finding import CONTROL, conclude
from rigs import rig_of

history = rig_of("history")
ROWS, LATE = 2_000_000, b"-77777"
RISE = "v - lag(v) OVER (PARTITION BY s ORDER BY time) AS rise FROM t"
# Each with whether it must go on: it shows no new field, or the late lines are outside its range.
QUERIES = [(f"SELECT s, time, v, {RISE}", True), (f"SELECT *, {RISE} WHERE time > to_timestamp(0)", True), (f"SELECT *, {RISE}", False)]

with history.Rig(1, "--memory", "1GiB") as rig:
    [node] = rig.nodes
    for first in range(0, ROWS, 100_000):
        node.save("plant", "\n".join(f"t,s=s{n % 1000} v={n}i {n // 1000 + 1}" for n in range(first, first + 100_000)))
    if CONTROL:
        node.save("plant", "t,s=s0 new0=1i,new1=1i,new2=1i 1")
    for at, (query, must_end) in enumerate(QUERIES):
        with node.begin("GET", history.query_path("plant", query, "csv"), buffer=65536) as link, HTTPResponse(link) as reply:
            reply.begin()
            assert reply.status == 200
            body = reply.read(65536)
            node.save("plant", "\n".join(f"t,s=s{n} v={LATE.decode()}{at}i,new{at}=1i -{at + 1}" for n in range(1000)))
            try:
                body += reply.read()
            except (OSError, HTTPException) as error:
                assert not CONTROL
                conclude(must_end, f"{query} was broken off: {type(error).__name__}")
columns = body.partition(b"\n")[0]
conclude(LATE + b"2" in body and b"new2" not in columns, f"{body.count(LATE + b'2')} late lines are shown under {columns.decode()}")
