"""In a long load whose rows are in no order, a row overwrites one that came long before. The load then fails, and the first value is gone.

Kind: loss
Promise: two rows that give one field a value for the same tags and time stop the load, and each part is checked before it is sent (docs/use/frames.md)
Takes: a frame that is not sorted by time, and that lacks a tag or has a row twice
Shows: always
Trigger: 1.2 million shuffled rows of one device, of which the 900,000th has the time of the first. In the control the rows are sorted.
Cause: Distant rows were compared only each time that the load had doubled, and its parts were sent meanwhile (crates/door/src/load/overwrites.rs).
"""

import random

import pyarrow as pa
from cluster import http
from finding import CONTROL
from rig import one_node, report

ROWS, START = 1_200_000, 1_740_000_000 * 10**9
times = [START + n * 10**6 for n in range(ROWS)]
if not CONTROL:
    random.Random(1).shuffle(times)


def body(repeated_at: int | None) -> bytes:
    at = [times[0] if row == repeated_at else time for row, time in enumerate(times)]
    table = pa.table({"time": pa.array(at, pa.timestamp("ns")), "id": ["a" * 40] * ROWS, "row": pa.array(range(ROWS), pa.float64())})
    sink = pa.BufferOutputStream()
    with pa.ipc.new_stream(sink, table.schema) as writer:
        writer.write_table(table, 10_000)
    return sink.getvalue().to_pybytes()


def load(db: str, repeated_at: int | None) -> tuple[int, dict[str, float]]:
    try:
        status = http(f"{cluster.nodes[0].url}/api/v3/write_table?db={db}&table=t&tags=id", cluster.token, body(repeated_at), 200)[0]
    except OSError:
        status = 0
    return status, cluster.query(db, "SELECT count(*) AS n, min(row) AS first, sum(row) AS sum FROM t")[1][0]


with one_node() as cluster:
    status, found = load("repeated", 900_000)
    faults = {"a repeat": "" if status != 204 and found["first"] == 0 and found["n"] <= 900_000 else f"{status}, {found}"}
    status, found = load("sound", None)
    faults["no repeat"] = "" if status == 204 and found == {"n": ROWS, "first": 0, "sum": ROWS * (ROWS - 1) // 2} else f"{status}, {found}"
report(faults)
