"""`median`, `percentile_cont` and `avg` cut off the fraction for an unsigned field times or plus a number.

Kind: wrong
Promise: Q13
Takes: plain use
Shows: always
Trigger: takes them of `pulses * 5`, where `pulses` is unsigned. The control uses a signed field.
Expected: "`percentile_cont` and `median` are exact": 7.5 for the median of 5 and 10.
Got: a median of 7, a first quartile of 6 for 6.25, and a mean of 3.3333 for ten thirds.
Cause: an unsigned value with a signed one is coerced to a decimal without places, and DataFusion's percentile of decimals keeps that
    type. crates/sql/src/mend/percentile/mod.rs:36 replaces it only for floats. `avg` of a decimal gains just four places.
Siblings: bug_unsigned_division_keeps_decimals.py starts from the same coercion.
"""

from rig import START, Case, judge

LINES = [f"t,id=a pulses={n}u,signed={n}i {START + n}" for n in (1, 2)] + [f"m pulses={n}u,signed={n}i {START + at}" for at, n in enumerate((0, 1, 1))]


def case(sql: str, value: str, plain: str, result: float) -> Case:
    return Case(sql.format(value), f"SELECT {sql.format(value)}", f"SELECT {sql.format(plain)}", [(round(result, 9),)])


judge(
    LINES,
    [
        case("median({}) FROM t", "pulses * 5", "signed * 5", 7.5),
        case("percentile_cont(0.25) WITHIN GROUP (ORDER BY {}) FROM t", "pulses * 5", "signed * 5", 6.25),
        case("avg({}) FROM m", "pulses * 5", "signed * 5", 10 / 3),
    ],
)
