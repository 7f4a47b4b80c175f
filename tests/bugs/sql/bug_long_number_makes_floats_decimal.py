"""A whole number of 21 digits or more in a query cuts quotients and floats beside it to a few places, or has the query refused.

Kind: wrong
Promise: Q7
Takes: plain use
Shows: always
Trigger: scales or bounds a field by a number that is written in full, such as 1000000000000000000000. The control writes 1e21.
Expected: what release 0.5.0 answers. A float beside any number stays a float.
Got: 5 / 10^21 is 0.0000, a small float becomes 0 in `coalesce` and in comparisons, and a bound of 10^30 on a float gets 400.
Cause: crates/sql/src/parse/spellings.rs:42, which is newer than 0.5.0, makes such a number a DECIMAL(38). DataFusion then compares and
    merges a float with it as DECIMAL(38, 15), and gives a quotient four places.
Siblings: `least`, `greatest`, `CASE`, `UNION` and `VALUES`. The product of two such numbers gets 400.
"""

from rig import START, Case, judge


def case(name: str, sql: str, zeros: int, rows: list) -> Case:
    return Case(name, sql.format("1" + "0" * zeros), sql.format(f"1e{zeros}"), rows)


judge(
    [f"t n=5i,kw=1.5,tiny=2e-18,huge=3e25 {START}"],
    [
        case("quotient", "SELECT n / {} * 1e21 FROM t", 21, [(5,)]),
        case("wide bound", "SELECT count(*) FROM t WHERE kw < {}", 30, [(1,)]),
        case("large float", "SELECT count(*) FROM t WHERE huge + 1 > {}", 21, [(1,)]),
        case("small float in a range", "SELECT count(*) FROM t WHERE tiny * 1 BETWEEN 3e-18 AND {}", 21, [(0,)]),
        case("small float with a default", "SELECT coalesce(tiny, {}) * 1e18 FROM t", 21, [(2,)]),
    ],
)
