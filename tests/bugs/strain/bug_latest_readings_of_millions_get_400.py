"""The latest reading of each of millions of devices gets 400 for memory, and so does a subquery of as many plain groups.

Kind: other
Promise: An aggregate by a tag "runs on a few of that key's values at a time, so its memory does not grow with the table" (docs/use/sql.md). This is part of R68
Takes: plain use
Shows: 3 runs of 3
Trigger: A node of 320 MiB has a million devices, and a tenth of them have a later reading. At the default `--memory` it takes about ten million.
    The control has 10,000.
Cause: crates/sql/src/general/latest.rs merged the owners' rows in memory, also in the plan that is to spill. And the general route took that plan
    by the bytes of the owners' frames, which small groups outgrow several times once they are merged (crates/sql/src/general/physical.rs).
Siblings: bug_later_branch_of_a_union_gets_400.py. InfluxQL's `last`.
"""

from finding import CONTROL, conclude
from generate import START, load
from rig import need, smallest

DEVICES, LINES = 10_000 if CONTROL else 1_000_000, 1000 if CONTROL else 10_000
LATER = DEVICES // 10
LATEST = {f"m{number}": number + (number < LATER) for number in range(DEVICES)}
SUBQUERIES = {
    "SELECT id, last_value(v ORDER BY time) AS v FROM m GROUP BY id": sum(LATEST.values()),
    "SELECT DISTINCT ON (id) id, time, v FROM m ORDER BY id, time DESC": sum(LATEST.values()),
    "SELECT v FROM (SELECT v, row_number() OVER (PARTITION BY id ORDER BY time DESC) AS n FROM m) WHERE n = 1": sum(LATEST.values()),
    "SELECT id, min(v) AS v FROM m GROUP BY id": sum(range(DEVICES)),
}

with smallest() as node:
    for step, count in enumerate((DEVICES, LATER)):
        lines = (f"m,id=m{number} v={number + step} {START + step}" for number in range(count))
        load(node.cluster, "plant", ("\n".join(next(lines) for _ in range(LINES)).encode() for _ in range(count // LINES)), writers=2)
        node.flush()
    status, rows = node.cluster.query("plant", "SELECT id, last_value(v ORDER BY time) AS v FROM m GROUP BY id", seconds=120)
    is_right = status == 200 and len(rows) == DEVICES and {it["id"]: it["v"] for it in rows} == LATEST
    wrong = [] if is_right else [f"the rows got {status} {str(rows[:70])[:70]}"]
    for sql, total in SUBQUERIES.items():
        answer = node.cluster.query("plant", f"SELECT count(*) AS n, sum(v) AS total FROM ({sql})", seconds=120)
        if answer != (200, [{"n": DEVICES, "total": total}]):
            wrong.append(f"{sql[:30]} got {str(answer)[:70]}")
    need(node.node.alive(), "the node died")
conclude(bool(wrong), "; ".join(wrong) or "all were answered")
