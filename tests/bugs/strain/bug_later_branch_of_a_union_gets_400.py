"""A later branch of `UNION ALL` with very many groups gets 400 for memory.

Kind: other
Promise: An aggregate by a tag "runs on a few of that key's values at a time, so its memory does not grow with the table" (docs/use/sql.md). This is part of R68
Takes: plain use
Shows: 3 runs of 3
Trigger: A node of 320 MiB has a million devices. The control has 10,000.
Cause: A query can take the plan that spills only until its first batch (`start_general` in crates/sql/src/route.rs), which an earlier branch gives.
Siblings: bug_latest_readings_of_millions_get_400.py.
"""

from finding import CONTROL, conclude
from generate import START, load
from rig import need, smallest

DEVICES, LINES = 10_000 if CONTROL else 1_000_000, 10_000

with smallest() as node:
    lines = (f"m,id=m{number} v={number} {START}" for number in range(DEVICES))
    load(node.cluster, "plant", ("\n".join(next(lines) for _ in range(LINES)).encode() for _ in range(DEVICES // LINES)), writers=2)
    node.flush()
    status, text = node.sql("SELECT 'all' AS id, 1.0 AS v UNION ALL SELECT id, sum(v) FROM m GROUP BY id", seconds=120)
    need(node.node.alive(), "the node died")
conclude(status != 200 or "IncompleteRead" in text, f"{status} {text[:70]}")
