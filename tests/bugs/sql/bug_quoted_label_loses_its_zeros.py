"""Text that looks like a number is respelt in a `UNION` whose column is text, so '007' comes back as '7'.

Kind: wrong
Promise: Q1
Takes: plain use
Shows: always
Trigger: puts a quoted code, a number and other text in one column. The control casts the number to text.
Expected: what release 0.5.0 answers: the text as it was written.
Got: '7' for '007' and '1.1' for '1.10', where the integer 2 also becomes '2.0'. `LIKE` and `upper` of `ifnull(n, '0')` get 400.
Cause: crates/sql/src/mend/defaults.rs:67, which is newer than 0.5.0, judges each pair of branches alone, before it meets the one with text.
    `quoted_number` at :21 takes text that a number would not print as, and :35 does not look at what the result is used as.
Siblings: `CASE WHEN … THEN '007' ELSE n END` is 7.
"""

from rig import START, Case, judge


def case(name: str, sql: str, rows: list) -> Case:
    return Case(name, sql.format("n"), sql.format("CAST(n AS TEXT)"), rows)


LABELS = "SELECT '#' || label FROM (SELECT '{}' AS label UNION ALL SELECT {{}} FROM t UNION ALL SELECT id FROM t)"
judge(
    [f"t,id=a n=2i {START}"],
    [
        case("zeros in front", LABELS.format("007"), [("#007",), ("#2",), ("#a",)]),
        case("zeros behind", LABELS.format("1.10"), [("#1.10",), ("#2",), ("#a",)]),
        case("used as text", "SELECT count(*) FROM t WHERE ifnull({}, '0') LIKE '2%'", [(1,)]),
    ],
)
