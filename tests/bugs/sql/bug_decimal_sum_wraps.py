"""A sum of DECIMAL(38), which the documents advise for results over 64 bits, wraps round to a wrong number, often below zero.

Kind: wrong
Promise: Q7
Takes: plain use
Shows: always
Trigger: sums the squares of 60 readings of 1.74e18, the size of a time in nanoseconds, as DECIMAL(38) and from an unsigned field.
    The control sums 20 as DECIMAL(38), which fit.
Expected: the exact sum, or 400.
Got: -1.58e38 for a sum of 1.82e38, as an aggregate and over a window.
Cause: crates/sql/src/mend/integers.rs:117 guards only sums of integers and durations. DataFusion's sum of decimals wraps at 128 bits.
Siblings: none seen.
"""

from rig import START, Case, judge

VALUE = START * 10**9
SQUARE = "CAST(n AS DECIMAL(38)) * n"


def sql(total: str, rows: int) -> str:
    return f"SELECT DISTINCT CAST(total AS double) / {float(rows * VALUE**2)} FROM (SELECT {total} AS total FROM t WHERE row < {rows})"


def case(name: str, total: str, control: str | None = None) -> Case:
    return Case(name, sql(total, 60), sql(control or total, 20), [(1,)], may_refuse=True)


judge(
    [f"t n={VALUE}i,u={VALUE}u,row={row}i {START + row}" for row in range(60)],
    [
        case("aggregate", f"sum({SQUARE})"),
        case("window", f"sum({SQUARE}) OVER ()"),
        case("unsigned by signed, without a cast", "sum(u * n)", f"sum({SQUARE})"),
    ],
)
