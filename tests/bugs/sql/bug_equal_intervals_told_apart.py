"""`DISTINCT`, `UNION` and `IN (SELECT …)` tell 24 hours from a day, though `=` calls them equal, so a gap of a day is not found in a list.

Kind: wrong
Promise: Q9
Takes: plain use
Shows: always
Trigger: matches intervals of equal length by these forms. The control uses `=`, a join or GROUP BY.
Expected: "They are compared by length, with days of 24 hours".
Got: no gap of one day is found where there is one, and DISTINCT and UNION give 2 rows in place of 1.
Cause: crates/sql/src/mend/mod.rs:75 mends intervals before the optimiser turns these forms into groups and joins, and
    crates/sql/src/mend/comparisons.rs:118 knows no `Distinct` node, nor :79 `InSubquery`.
Siblings: the keys of ROLLUP and CUBE, at crates/sql/src/mend/comparisons.rs:127.
Note: Do not mend these as GROUP BY is mended now. That changes the interval that is returned, which is sql/months_become_thirty_days.
"""

from rig import DAY, START, Case, judge, kept

GAPS = "(SELECT time - lag(time) OVER (ORDER BY time) AS gap FROM t)"
BOTH = "(VALUES (interval '24 hours'), (interval '1 day')) v(span)"
GROUPED = f"SELECT count(*) FROM (SELECT span FROM {BOTH} GROUP BY span)"
judge(
    [f"t kw=1 {START}", f"t kw=1 {START + DAY}"],
    [
        Case("IN", f"SELECT count(*) FROM {GAPS} WHERE gap IN (SELECT interval '1 day')", f"SELECT count(*) FROM {GAPS} WHERE gap = interval '1 day'", [(1,)]),
        Case("DISTINCT", f"SELECT count(*) FROM (SELECT DISTINCT span FROM {BOTH})", GROUPED, [(1,)]),
        Case("UNION", "SELECT count(*) FROM (SELECT interval '24 hours' AS span UNION SELECT interval '1 day')", GROUPED, [(1,)]),
        kept(
            "DISTINCT leaves a year a year",
            "SELECT to_char(timestamp '2025-02-01' + span, '%Y-%m-%d') FROM (SELECT DISTINCT span FROM (VALUES (interval '1 year')) v(span))",
            [("2026-02-01",)],
        ),
    ],
)
