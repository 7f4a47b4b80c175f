"""`increase` gets 400 for a view that adds an offset after a meter's exchange, as `coalesce(CASE WHEN time >= … END, 0)`, though no time is left out.

Kind: other
Promise: only a `CASE` that can give NULL, and a `UNION` of other devices, are refused (docs/use/historian.md)
Takes: plain use
Shows: every time. 0.8.0 answers each rightly.
Trigger: a `CASE` on time without `ELSE`, under `coalesce`; or two branches that list the same devices in another order. The control has an `ELSE`, and one order.
Cause: The search for a `CASE` on time passes through `coalesce` (crates/sql/src/courses/picks.rs). `swaps_devices`
(crates/sql/src/courses/branches.rs) compares the branches' conditions as texts.
Siblings: `duration_in(state, 'Run')` under `state ~ '^(Run|Stop)$'`.
"""

import rig
from rig import START, Case

LINES = [f"meter,id={name} kwh={n * 10} {START + n * 3600}" for name in "ab" for n in range(49)]
DAY = "'2025-03-02T00:00:00Z'"
OFFSET = "SELECT id, increase(x) FROM (SELECT id, time, kwh + {} AS x FROM meter) GROUP BY id ORDER BY id"
UNION = (
    f"SELECT id, increase(kwh) FROM (SELECT * FROM meter WHERE time < {DAY} AND id IN ('a', 'b') "
    f"UNION ALL SELECT * FROM meter WHERE time >= {DAY} AND id IN ({{}})) GROUP BY id ORDER BY id"
)
WHEN = f"CASE WHEN time >= {DAY} THEN 5"
CASES = [
    Case("an offset", OFFSET.format(f"coalesce({WHEN} END, 0)"), OFFSET.format(f"{WHEN} ELSE 0 END"), [("a", 485), ("b", 485)], may_refuse=False),
    Case("a list in another order", UNION.format("'b', 'a'"), UNION.format("'a', 'b'"), [("a", 480), ("b", 480)], may_refuse=False),
]
rig.judge(LINES, CASES)
