"""An interval that passes through `greatest`, `least`, `nullif`, `min`, `max` or `GROUP BY` is changed: a year becomes 360 days.

Kind: wrong
Promise: Q9
Takes: plain use
Shows: always
Trigger: adds to a date an interval of months that one of these has picked. The control picks it with CASE, or does not group.
Expected: the interval that was picked. Months count as 30 days only to compare them.
Got: 1 February 2025 plus a year is 27 January 2026, and plus a month is 3 March.
Cause: crates/sql/src/mend/comparisons.rs:86, :74 and :126 put `in_days` (:159) around values that are returned, and not only compared.
Siblings: 24 hours become a day in the same way, which differs for a time in a zone when the clocks change.
Note: Equal lengths must still make one group: sql/equal_intervals_told_apart checks that, and asks the same of DISTINCT.
"""

from rig import START, Case, judge

SPAN = "CASE WHEN id = 'a' THEN interval '1 month' ELSE interval '1 year' END"
SPANS = f"(SELECT {SPAN} AS span FROM t)"
MONTH, YEAR = ("2025-03-01",), ("2026-02-01",)


def due(span: str, rest: str = "") -> str:
    return f"SELECT to_char(timestamp '2025-02-01' + {span}, '%Y-%m-%d') FROM {SPANS} {rest}"


judge(
    [f"t,id=a kw=1 {START}", f"t,id=b kw=1 {START}"],
    [
        Case("greatest", due("greatest(span, interval '1 day')"), due("span"), [MONTH, YEAR]),
        Case("least", due("least(span, interval '5 years')"), due("span"), [MONTH, YEAR]),
        Case("nullif", due("nullif(span, interval '0 days')"), due("span"), [MONTH, YEAR]),
        Case("max", due("max(span)"), due("span", "ORDER BY span DESC LIMIT 1"), [YEAR]),
        Case("GROUP BY", due("span", "GROUP BY span"), due("span"), [MONTH, YEAR]),
    ],
)
