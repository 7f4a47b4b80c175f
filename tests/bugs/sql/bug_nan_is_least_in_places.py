"""NaN from `0.0 / 0.0` is less than every number, and differs from itself, among constants, in arrays and in an as-of join.

Kind: wrong
Promise: Q8
Takes: plain use
Shows: always
Trigger: compares that NaN as a constant, in an array, and in MATCH_CONDITION. The control compares a column's NaN plainly.
Expected: "NaN, as from 0.0 / 0.0, equals itself and is greater than every number".
Got: `0.0 / 0.0 > 1` and `0.0 / 0.0 = 'NaN'::double` are false, `greatest` and `array_max` pick 1, and the as-of join finds no row.
    This needs a processor whose NaN has the sign bit set, as on x86-64.
Cause: crates/sql/src/mend/mod.rs:59 mends floats after the optimiser, which has by then folded constants by their bits.
    crates/sql/src/mend/comparisons.rs:86 lists no array function, and :118 no `AsOfJoin`.
Siblings: `array_sort` and `array_min`.
"""

from rig import START, Case, judge

NAN = "(zero / zero)"


def case(name: str, sql: str, value: object) -> Case:
    return Case(name, f"SELECT {sql.format('(0.0 / 0.0)')} FROM t", f"SELECT {sql.format(NAN)} FROM t", [(value,)])


judge(
    [f"t zero=0,one=1 {START}", f"m limit=1 {START}"],
    [
        case("greater", "{} > 1", "true"),
        case("equal", "{} = 'NaN'::double", "true"),
        case("greatest", "greatest({}, 1)", "NaN"),
        Case("array_max", f"SELECT array_max([{NAN}, one]) FROM t", f"SELECT greatest({NAN}, one) FROM t", [("NaN",)]),
        Case(
            "as-of join",
            f'SELECT m."limit" FROM t ASOF JOIN m MATCH_CONDITION ({NAN} >= m."limit")',
            f'SELECT m."limit" FROM t LEFT JOIN m ON {NAN} >= m."limit"',
            [(1,)],
        ),
    ],
)
