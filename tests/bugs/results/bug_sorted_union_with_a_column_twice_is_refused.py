"""A sorted `UNION ALL` gets 400 with a dump of its plan if a branch shows one column twice, as `time AS began, time AS ended` does.

Kind: other
Promise: Q1, Q6
Takes: plain use
Shows: always.
Trigger: two tables of events are listed as periods that begin and end at one moment, by their start, their end and their device. The control
    sorts by the start and the device.
Expected: the sorted rows.
Cause: DataFusion pushes the sort into the branches, and each leaves out the key that equals an earlier one. The union's order is then taken to be
    the shorter one, and its `SanityCheckPlan` refuses the merge above.
Fix: sort above the union where a key of the sort is an alias of another.
Siblings: `SELECT k, k` in one branch beside an aggregate in the other.
"""

import json

from finding import CONTROL, conclude
from results_rig import one_node, send

with one_node() as cluster:
    assert cluster.write("plant", "alarm,id=a code=1i 1\nalarm,id=c code=1i 3\nvisit,id=b code=1i 2") == 204
    union = " UNION ALL ".join(f"SELECT time AS began, time AS ended, id FROM {table}" for table in ("alarm", "visit"))
    status, body = send(cluster, f"{union} ORDER BY began, {'' if CONTROL else 'ended, '}id")
conclude(status != 200 or [row["id"] for row in json.loads(body)] != ["a", "b", "c"], f"{status} {body[:200]!r}")
