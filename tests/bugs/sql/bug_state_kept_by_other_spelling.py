"""`duration_in` gives the whole range if a view, or another spelling of the condition, keeps only its own state.

Kind: wrong
Promise: docs/use/historian.md: "`duration_in` refuses a condition that keeps only its own state."
Takes: plain use
Shows: always
Trigger: the condition is in a subquery or a view, or is not spelled `field = value`. The control has none.
Expected: 3,600 s, or 400.
Got: 7,200 s, an availability of 100%.
Cause: `check_steps` in crates/sql/src/courses/rewrite.rs looks only at a filter right beneath the aggregate, for the very same expression.
"""

import rig
from rig import START, Case

LINES = [f'm,id=a state="{"Run" if n % 4 < 2 else "Stop"}",running={n % 4 < 2} {START + n * 600}' for n in range(19)]
HOURS = "SELECT duration_in({}) FROM {} WHERE time >= '2025-03-01T00:05:00Z' AND time < '2025-03-01T02:05:00Z' AND {}".format
FORMS = {
    "in a subquery": ("state, 'Run'", "(SELECT * FROM m WHERE state = 'Run')", "true"),
    "a list of one": ("state, 'Run'", "m", "state IN ('Run')"),
    "the other way round": ("state, 'Run'", "m", "'Run' = state"),
    "a bare boolean": ("running, true", "m", "running"),
}

rig.judge(LINES, [Case(name, HOURS(*form), HOURS(form[0], "m", "true"), [(3600,)], may_refuse=True) for name, form in FORMS.items()])
