"""A scalar subquery whose `HAVING` names a column of the outer row gets 400, which release 0.5.0 answered rightly.

Kind: other
Promise: Q1
Takes: plain use
Shows: always
Trigger: asks for each meter's peak if it is over that meter's limit. The control tests that outside the subquery.
Expected: 9 for the meter that is over its limit, and NULL for the other.
Got: "Physical plan does not support logical expression ScalarSubquery".
Cause: crates/sql/src/mend/correlated.rs:20, which is newer than 0.5.0, moves the test into the select list, where DataFusion cannot take an
    outer column.
Siblings: the same in `WHERE`, and where only the `HAVING` is correlated.
"""

from rig import START, Case, judge

PEAK = "SELECT max(kw) FROM t WHERE t.id = m.id"
judge(
    [f"t,id={meter} kw={kw} {START + kw}" for meter in "ab" for kw in (1, 9)] + [f"m,id=a cap=5 {START}", f"m,id=b cap=20 {START}"],
    [
        Case(
            "peak over the limit",
            f"SELECT id, ({PEAK} HAVING max(kw) > m.cap) FROM m",
            f"SELECT id, CASE WHEN peak > cap THEN peak END FROM (SELECT id, cap, ({PEAK}) AS peak FROM m)",
            [("a", 9), ("b", None)],
        )
    ],
)
