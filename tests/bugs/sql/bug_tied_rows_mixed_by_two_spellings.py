"""`last_value(a ORDER BY time)` beside `first_value(b ORDER BY time DESC)` takes `a` and `b` from different rows where rows tie.

Kind: wrong
Promise: Q10
Takes: plain use
Shows: always
Trigger: asks for two columns of the latest row, one in each spelling, of six devices that report together, under a condition that
    the owners do not compute. The control has one spelling for both.
Expected: "Where rows tie in time, all columns come from one of them".
Got: one device's id with another's reading, for the latest row and for the earliest.
Cause: crates/sql/src/fetch/ties.rs:33 keeps rows whole only for what is pushed down. Likely DataFusion's two accumulators, which
    run otherwise, break ties in opposite directions.
Siblings: none seen.
"""

from rig import START, Case, judge

LINES = [f"t,id={n} kw={n}i {START + second}" for n in range(1, 7) for second in (0, 60)]
SQL = "SELECT CAST(device AS bigint) - reading FROM (SELECT {} AS device, {} AS reading FROM t WHERE kw % 10 <> 0)"


def case(name: str, one: str, other: str) -> Case:
    return Case(name, SQL.format(one.format("id"), other.format("kw")), SQL.format(one.format("id"), one.format("kw")), [(0,)])


judge(
    LINES,
    [
        case("latest", "last_value({} ORDER BY time)", "first_value({} ORDER BY time DESC)"),
        case("earliest", "first_value({} ORDER BY time)", "last_value({} ORDER BY time DESC)"),
    ],
)
