"""`duration_in` gets 400 under an optional filter that is switched off, such as `('All' = 'All' OR state = 'All')`. 0.8.0 answered rightly.

Kind: other
Promise: `duration_in` refuses a condition "unless it can see that another state passes too"; a condition "against single instants … only picks points"
    (docs/use/historian.md)
Takes: plain use
Trigger: A dashboard's "All", `($1 IS NULL OR state = $1)` with NULL, or instants that are left out by `<> ALL`. The control has no such condition.
Cause: `part_on` (crates/sql/src/courses/picks.rs) drops each branch of an `OR` that does not name the field, also one that is always true.
    `picks_instants` (courses/hidden.rs) knows `NOT IN`, and not the form that `<> ALL` of an array is planned as.
Siblings: `c.vendor = 'x'` on a joined register of codes is refused too, though every state passes it.
"""

import rig
from rig import START, Case

# Every ten minutes for two days. The state changes every hour.
LINES = [f'meter,id=a kwh={n * 10},state="{"Stop" if n // 6 % 2 else "Run"}" {START + n * 600}' for n in range(2 * 144 + 1)]
QUERY = "SELECT {} FROM meter WHERE time >= '2025-03-01' AND time < '2025-03-02' AND ({}) GROUP BY id".format
RUNNING = "duration_in(state, 'Run')"
CASES = {
    "All": (RUNNING, "'All' = 'All' OR state = 'All'", 43200),
    "NULL": (RUNNING, "NULL IS NULL OR state = NULL", 43200),
    "instants": ("increase(kwh)", "time <> ALL (ARRAY[TIMESTAMP '2025-03-01 02:00:00'])", 1440),
}

rig.judge(LINES, [Case(name, QUERY(call, test), QUERY(call, "true"), [(figure,)]) for name, (call, test, figure) in CASES.items()])
