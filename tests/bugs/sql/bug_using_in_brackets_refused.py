"""Joins with `USING` in parentheses, and `ASOF JOIN … USING` grouped by the table's key, get 400 where release 0.5.0 answered rightly.

Kind: other
Promise: Q11
Takes: plain use
Shows: always
Trigger: joins on `USING (id)`. The control writes `ON`.
Expected: one row each.
Got: "Projections require unique expression names", "duplicate qualified field name "(using)".id", and "(using).id must appear in the GROUP BY clause".
Cause: since 0.5.0, crates/sql/src/parse/names.rs:280 hands these joins to mend/using.rs:97 too. That keeps the merged key of its right side
    beside its own, and gives every merged key one qualifier.
Siblings: `a LEFT JOIN b USING (id), c LEFT JOIN d USING (id)` is refused by 0.5.0 as well.
"""

from rig import START, Case, judge


def case(name: str, sql: str, pairs: list[str], rows: list) -> Case:
    return Case(name, sql.format(*["USING (id)"] * len(pairs)), sql.format(*(f"ON {one}.id = {other}.id" for one, other in pairs)), rows)


NEAREST = "count(*) FROM a ASOF JOIN b MATCH_CONDITION (a.time >= b.time)"
judge(
    [f"{table},id=x v={n} {START}" for n, table in enumerate("abcd")],
    [
        case("on the right", "SELECT a.v, b.v, c.v FROM a JOIN (b LEFT JOIN c {}) {}", ["bc", "ab"], [(0, 1, 2)]),
        case("on both sides", "SELECT b.v, d.v FROM (a LEFT JOIN b {}) JOIN (c LEFT JOIN d {}) ON a.id = c.id", ["ab", "cd"], [(1, 3)]),
        Case("as of", f"SELECT id, {NEAREST} USING (id) GROUP BY a.id", f"SELECT a.id, {NEAREST} ON a.id = b.id GROUP BY a.id", [("x", 1)]),
    ],
)
