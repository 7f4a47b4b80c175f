"""In a view of an old meter until 08:00 and its successor from then on, the old one is stopped for 20 hours out of eight, and lacks energy.

Kind: wrong
Promise: The range "is what comparisons of `time` in `WHERE` or `ON` leave, also in the subqueries", and the first point after it counts (docs/use/historian.md)
Takes: plain use
Trigger: Branches of a `UNION` whose ranges meet, and which are of different devices. The control asks for the first branch alone. 0.8.0 has this too.
Cause: `are_seamless` (crates/sql/src/courses/hidden.rs) looks only at the ends, so courses/range.rs takes the branches for one history without any range.
"""

import rig
from rig import START, Case

# Every ten minutes for two days. The counter rises by 1 a minute, and the state changes every hour.
LINES = [f'meter,id={name} kwh={n * 10},state="{"Stop" if n // 6 % 2 else "Run"}" {START + n * 600}' for name in ("old", "new") for n in range(2 * 144 + 1)]
BRANCH = "SELECT id, time, kwh, state FROM meter WHERE id = '{}' AND time {} '2025-03-01T08:00:00'".format
QUERY = "SELECT {} FROM {} WHERE id = 'old' AND time >= '2025-03-01' AND time < '2025-03-02' GROUP BY id".format
OLD = BRANCH("old", "<")
FIGURES = {"increase(kwh)": 480, "duration_in(state, 'Stop') / 3600": 4}

rig.judge(
    LINES,
    [Case(call, QUERY(call, "billed"), QUERY(call, f"({OLD})"), [(figure,)], may_refuse=True) for call, figure in FIGURES.items()],
    [f"CREATE VIEW billed AS {OLD} UNION ALL {BRANCH('new', '>=')}"],
)
