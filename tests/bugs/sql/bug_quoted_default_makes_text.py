"""A number in quotes beside a field in `ifnull`, `CASE` or `UNION` makes the whole column text, so the greatest of 9 and 10 is 9.

Kind: wrong
Promise: Q1, C1
Takes: plain use
Shows: always
Trigger: the default is `'0'`, as Grafana writes a variable. The control has no quotes.
Expected: 10, as `coalesce(kw, '0')` and `greatest` give here, and as PostgreSQL and DuckDB give for CASE. Or a refusal.
Got: the text 9 as the greatest value, and a sort in the order of text.
Cause: DataFusion reads a quoted number as a number in comparisons and `coalesce`, but turns the number into text in `nvl`, `ifnull`, CASE and UNION.
    `unquote` in crates/sql/src/mend/operators.rs mends only booleans, and only in comparisons.
Siblings: `ifnull_of_unsigned_is_rounded`, which comes of the same list of types in `nvl`.
"""

from rig import START, Case, judge


def case(name: str, sql: str) -> Case:
    return Case(name, sql.format("'0'"), sql.format(0), [(10,)], may_refuse=True)


judge(
    [f"t,id=a kw=9i,ok=true {START}", f"t,id=b kw=10i,ok=true {START}", f"t,id=c ok=false {START}"],
    [
        case("ifnull", "SELECT max(ifnull(kw, {})) FROM t"),
        case("case", "SELECT CASE WHEN ok THEN kw ELSE {} END AS shown FROM t ORDER BY shown DESC LIMIT 1"),
        case("union", "SELECT max(kw) FROM (SELECT kw FROM t UNION ALL SELECT {})"),
    ],
)
