"""Gap filling over "the last hours that have data" gets 400, which release 0.5.0 answered rightly.

Kind: other
Promise: Q12
Takes: plain use
Shows: always
Trigger: bounds time by subqueries of the table's own first or last reading. The control writes those times as constants.
Expected: every hour between the bounds.
Got: "gaps cannot be filled up to a time that a subquery gives".
Cause: crates/sql/src/gapfill/bounds.rs:22, which is newer than 0.5.0, refuses the query in place of working the bound out. The constant that
    it asks for is no way round: `time >= '2000-01-01'` beside the subquery fills buckets from that year on.
Siblings: none seen.
"""

from rig import HOUR, START, Case, judge

HOURS = "SELECT count(*) FROM (SELECT date_bin_gapfill(interval '1 hour', time) AS hour, avg(kw) FROM t WHERE time {} GROUP BY hour)"
judge(
    [f"t kw=1 {START + HOUR * n}" for n in (0, 2, 5)],
    [
        Case("the last hours", HOURS.format(">= (SELECT max(time) FROM t) - interval '3 hours'"), HOURS.format(">= '2025-03-01T02:00:00Z'"), [(4,)]),
        Case(
            "first to last",
            HOURS.format("BETWEEN (SELECT min(time) FROM t) AND (SELECT max(time) FROM t)"),
            HOURS.format("BETWEEN '2025-03-01T00:00:00Z' AND '2025-03-01T05:00:00Z'"),
            [(6,)],
        ),
    ],
)
