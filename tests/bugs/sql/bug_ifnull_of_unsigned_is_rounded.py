"""`ifnull(counter, 0)` and `nvl` round an unsigned field to seven digits, so a meter's readings and their steps come out wrong.

Kind: wrong
Promise: Q7
Takes: plain use
Shows: always
Trigger: an unsigned counter above 16,777,216 is given a default with `ifnull` or `nvl`. The control uses `coalesce`.
Expected: the stored readings, and a rise of 3.
Got: 123456790.0 for both readings, and a rise of 0.
Cause: DataFusion's `nvl` takes the first of a list of types that both arguments fit, and for an unsigned and a signed integer that is a 32-bit float.
    crates/sql/src/mend/mod.rs has no rule for it. `coalesce` picks an exact type.
Siblings: none seen.
"""

from rig import START, Case, judge


def case(name: str, sql: str, function: str, rows: list[tuple[int]]) -> Case:
    return Case(name, sql.format(function), sql.format("coalesce"), rows)


judge(
    [f"t,id=a wh=123456789u {START}", f"t,id=a wh=123456792u {START + 1}"],
    [
        case("readings", "SELECT {}(wh, 0) FROM t", "ifnull", [(123456789,), (123456792,)]),
        case("rise", "SELECT max({0}(wh, 0)) - min({0}(wh, 0)) FROM t", "nvl", [(3,)]),
        case("filter", "SELECT count(*) FROM t WHERE {}(wh, 0) > 123456790", "ifnull", [(1,)]),
    ],
)
