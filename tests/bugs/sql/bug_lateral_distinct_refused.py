"""`LATERAL (SELECT DISTINCT id … WHERE id <> outer.id)` gets 400, which release 0.5.0 answered rightly.

Kind: other
Promise: Q1
Takes: plain use
Shows: always
Trigger: the inequality tests a column that `DISTINCT` returns, so no copies can come of it. The control is a plain join.
Expected: each meter beside every other one.
Got: "below DISTINCT or GROUP BY, a LATERAL subquery can be matched to the outer row only by =".
Cause: crates/sql/src/mend/correlated.rs:85, which is newer than 0.5.0, refuses any other test, also one of the keys alone.
Siblings: `>` and the other comparisons.
"""

from rig import START, Case, judge

judge(
    [f"{table},id={meter} kw=1 {START + n}" for table, rows in (("t", 3), ("m", 1)) for meter in "ab" for n in range(rows)],
    [
        Case(
            "the other meters",
            "SELECT m.id, o.id FROM m, LATERAL (SELECT DISTINCT t.id FROM t WHERE t.id <> m.id) o",
            "SELECT m.id, o.id FROM m JOIN (SELECT DISTINCT id FROM t) o ON o.id <> m.id",
            [("a", "b"), ("b", "a")],
        )
    ],
)
