"""An integer of over 64 bits in a query is rounded to a float, even where it is cast to DECIMAL(38), so exact sums come out wrong.

Kind: wrong
Promise: Q7
Takes: plain use
Shows: always
Trigger: writes 20 digits or more as a number, beside a sum in DECIMAL(38). The control writes them in quotes and casts that.
Expected: exact integer arithmetic, or 400.
Got: `CAST(12345678901234567890123 AS DECIMAL(38))` is 12345678901234567741440. A sum less the number that is one below it is 0.
Cause: DataFusion's parser reads a number that fits no 64-bit type as a float, and crates/sql/src/parse/rewrite.rs:60 leaves it so.
Siblings: a decimal with over 15 digits, such as `CAST(1234567890123456.789 AS DECIMAL(38, 3))`, which ends in .768.
Note: DataFusion's `parse_float_as_decimal` is no fix. It makes a decimal of every number with a point, and docs/use/sql.md says that `0.0 / 0.0` is NaN.
"""

from rig import START, Case, judge, kept

VALUE = 9_000_000_000_000_000_001


def case(name: str, sql: str, number: int, result: object) -> Case:
    return Case(name, sql.format(number), sql.format(f"CAST('{number}' AS DECIMAL(38))"), [(result,)], may_refuse=True)


judge(
    [f"t n={VALUE}i {START + n}" for n in range(3)],
    [
        case("cast", "SELECT 'n' || CAST(CAST({} AS DECIMAL(38)) AS varchar)", 12345678901234567890123, "n12345678901234567890123"),
        case("difference", "SELECT sum(CAST(n AS DECIMAL(38))) - {} FROM t", 3 * VALUE - 1, 1),
        case("comparison", "SELECT sum(CAST(n AS DECIMAL(38))) > {} FROM t", 3 * VALUE - 1, "true"),
        kept("a number with a point is a float", "SELECT 1 / 3.0, 0.0 / 0.0", [(0.333333333, "NaN")]),
    ],
)
