"""The latest reading of each of millions of devices gets 400 for memory, and so does a later branch of `UNION ALL` with very many groups.

Kind: other
Promise: An aggregate by a tag "runs on a few of that key's values at a time, so its memory does not grow with the table" (docs/sql.md). This is part of R68
Takes: plain use
Shows: 3 runs of 3
Trigger: A node of 320 MiB has a million devices. At the default `--memory` it takes about ten. The control has 10,000.
Cause: crates/sql/src/general/latest.rs merges the owners' rows in memory, also in the plan that is to spill. A query can take that plan only until its first
    batch (`start_general` in crates/sql/src/route.rs), which an earlier branch gives.
Siblings: `DISTINCT ON`, and InfluxQL's `last`.
"""

from finding import CONTROL, conclude
from generate import START, load
from rig import need, smallest

DEVICES, LINES = 10_000 if CONTROL else 1_000_000, 10_000
QUERIES = [
    "SELECT id, last_value(v ORDER BY time) FROM m GROUP BY id",
    "SELECT 'all' AS id, 1.0 AS v UNION ALL SELECT id, sum(v) FROM m GROUP BY id",
]

with smallest() as node:
    lines = (f"m,id=m{number} v={number} {START}" for number in range(DEVICES))
    load(node.cluster, "plant", ("\n".join(next(lines) for _ in range(LINES)).encode() for _ in range(DEVICES // LINES)), writers=2)
    node.flush()
    replies = [node.sql(sql, seconds=120) for sql in QUERIES]
    need(node.node.alive(), "the node died")
conclude(any(status != 200 or "IncompleteRead" in text for status, text in replies), str([(status, text[:70]) for status, text in replies]))
