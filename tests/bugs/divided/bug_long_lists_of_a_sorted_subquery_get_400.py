"""`string_agg` and `array_agg` over a sorted subquery get 400 with DataFusion's words if the groups are few and large, where 0.9.0 answers.

Kind: other
Promise: Q36: the query around a subquery keeps its order "for `string_agg`, `array_agg`" (crates/sql/README.md), and L11: groups spill
Takes: plain use
Shows: always. 0.9.0 gives the right lists
Trigger: `SELECT time, string_agg(id, ' ') FROM (SELECT * FROM meter ORDER BY id) GROUP BY time`, over 250,000 meters with six readings, on a
    node of 1 GiB. Each list has under 2 MB. The control has few meters.
Expected: Six lists, each in the subquery's order.
Cause: `with_order_stated` in crates/sql/src/general/orders.rs gives each such call the sort's keys as its own `ORDER BY`. The call then holds
    the keys beside each value, in an accumulator that is far larger than the list. The groups spill, and one group's state is too large to be
    merged: "Cannot merge sorted runs", or "Failed to allocate additional … for FinalHashAggregateStream".
Fix: Sort by the groups' keys and then the subquery's, and aggregate that stream by arrival. It holds one group at a time, and never spills.
Siblings: Many small groups: `SELECT sum(length(l)) FROM (SELECT string_agg(serial::text, ' ') AS l FROM (… ORDER BY time) GROUP BY id)` gets
    400 for memory with the same meters and serial numbers of ten digits.
"""

from cluster import up, verdict
from finding import CONTROL, conclude
from generate import ONE_NODE, SECOND, START, load, on_every_node

METERS, READINGS, PER_BODY = 2_000 if CONTROL else 250_000, 6, 2_000
CALLS = ["string_agg(id, ' ')", "array_to_string(array_agg(id), ' ')"]


def body(first: int) -> bytes:
    meters = range(first, first + PER_BODY)
    return "\n".join(f"meter,id=m{meter} kw=1 {START + reading * SECOND}" for meter in meters for reading in range(READINGS)).encode()


wanted, faults = " ".join(sorted(f"m{meter}" for meter in range(METERS))), []
with up(*ONE_NODE, "--", "--memory", "1GiB") as cluster:
    load(cluster, "grid", map(body, range(0, METERS, PER_BODY)), writers=2)
    if not on_every_node(cluster, "flush"):
        verdict(False, "the flush failed")
    for call in CALLS:
        status, rows = cluster.query("grid", f"SELECT time, {call} AS ids FROM (SELECT * FROM meter ORDER BY id) GROUP BY time")
        if status not in (200, 400):
            verdict(False, f"{call} got {status} {rows[:200]}")
        if status == 400:
            faults.append(f"{call} got 400 {rows[:160]}")
        elif [row["ids"] for row in rows] != [wanted] * READINGS:
            faults.append(f"{call} gave other lists")
conclude(bool(faults), f"{len(faults)} of {len(CALLS)} calls fail" + "".join(f"; {it}" for it in faults))
