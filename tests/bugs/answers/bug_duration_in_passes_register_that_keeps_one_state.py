"""`duration_in` gives a whole day for eight hours, if a view or a subquery of the register keeps one state. 0.8.0 refused two of these forms.

Kind: wrong
Promise: "`duration_in` refuses a condition on its field, also in a view or on a register that the field is joined to, unless it can see that another
    state passes too" (docs/use/historian.md)
Takes: plain use
Trigger: `JOIN (SELECT * FROM codes WHERE name = 'Run') USING (code)`, or the same by a view, `EXISTS`, `= ANY` or `NOT IN`. The control has no condition.
Cause: `keeps_one_state` (crates/sql/src/courses/picks.rs) now goes only into inputs that have the time (`Rows::within`), so it never sees a filter
    inside the register. `part_on` drops a condition with a subquery, other than a plain `IN`, or with a second column, and no condition counts as safe.
Siblings: An inner join to a register that lists one state. `WHERE state = a.wanted` beside a table of assets. `code < 1`, since -1 would pass.
"""

import rig
from rig import START, Case

STATES = ["Run", "Stop", "Fault"]
# Every ten minutes for two days. The state changes every hour.
LINES = [f'turbine,id=a code={n // 6 % 3}i,state="{STATES[n // 6 % 3]}" {START + n * 600}' for n in range(2 * 144 + 1)]
STATEMENTS = [
    "CREATE TABLE codes (code BIGINT PRIMARY KEY, name TEXT)",
    "INSERT INTO codes VALUES (0, 'Run'), (1, 'Stop'), (2, 'Fault')",
    "CREATE VIEW running AS SELECT code, name FROM codes WHERE name = 'Run'",
]
QUERY = "SELECT duration_in({}, 'Run') FROM turbine t {} WHERE time >= '2025-03-01' AND time < '2025-03-02' AND {} GROUP BY id".format
JOINED, PLAIN = QUERY("name", "JOIN codes c ON c.code = t.code", "true"), QUERY("state", "", "true")
CASES = {
    "a subquery of the register": (QUERY("name", "JOIN (SELECT * FROM codes WHERE name = 'Run') c ON c.code = t.code", "true"), JOINED),
    "a view of the register": (QUERY("name", "JOIN running USING (code)", "true"), JOINED),
    "EXISTS": (QUERY("state", "", "EXISTS (SELECT 1 FROM running r WHERE r.name = t.state)"), PLAIN),
    "ANY": (QUERY("state", "", "state = ANY (SELECT name FROM running)"), PLAIN),
    "NOT IN": (QUERY("state", "", "state NOT IN (SELECT name FROM codes WHERE code > 0)"), PLAIN),
}

rig.judge(LINES, [Case(name, *case, [(28800,)], may_refuse=True) for name, case in CASES.items()], STATEMENTS)
