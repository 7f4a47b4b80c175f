"""`SELECT id, sum(kw) / 1000 … GROUP BY id ORDER BY 2` gets 400, as does any place in `ORDER BY` of an unnamed expression over aggregates.

Kind: other
Promise: SQL has `GROUP BY` and `ORDER BY` (docs/use/sql.md). PostgreSQL answers these.
Takes: plain use
Shows: every time, on 0.8.0 too.
Trigger: the sorted column is computed from aggregates and has no alias. The control gives it one.
Cause: The planner makes the place a column with the name of the whole expression, and then looks for that among the groups and
    aggregates. It resolves only aliases first.
Siblings: `round(avg(kw), 1)` and `max(kw) - min(kw)`, on every port.
"""

from rig import START, Case, judge


def case(figure: str, rows: list[tuple[str, float]]) -> Case:
    sql = f"SELECT id, {figure}{{}} FROM t GROUP BY id ORDER BY 2 DESC"
    return Case(figure, sql.format(""), sql.format(" AS figure"), rows, in_order=True)


judge(
    [f"t,id={name} kw={kw} {START + kw}" for name, kw in [("a", 1000), ("a", 2000), ("b", 3000), ("b", 6000)]],
    [
        case("sum(kw) / 1000", [("b", 9), ("a", 3)]),
        case("round(avg(kw), 1)", [("b", 4500), ("a", 1500)]),
        case("max(kw) - min(kw)", [("b", 3000), ("a", 1000)]),
    ],
)
