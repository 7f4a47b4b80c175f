"""A bound on time beyond 1677 to 2262 is refused, and not taken for no bound, unless it is written as text.

Kind: other
Promise: Q9
Takes: plain use
Shows: always
Trigger: bounds such as `now() - interval '1000 years'`, or the year 9999 in seconds. The control writes such bounds as text.
Expected: "A bound outside the years 1677 to 2262 is no bound", so the row.
Got: 400 for each, with "Timestamp out of range" or the like.
Cause: crates/sql/src/mend/times.rs:53 knows only a literal, with one cast at most.
Siblings: none seen.
"""

from rig import START, Case, judge


def case(test: str) -> Case:
    sql = "SELECT count(*) FROM t WHERE {}"
    return Case(test, sql.format(test), sql.format("time > '1000-01-01' AND time < '9999-12-31'"), [(1,)])


judge(
    [f"t kw=1 {START}"],
    [
        case("time > now() - interval '1000 years'"),
        case("time < to_timestamp(253402300799)"),
        case("time < to_timestamp_millis(253402300799000)"),
        case("time < make_date(9999, 12, 31)"),
        case("time < coalesce(NULL, '9999-12-31')"),
    ],
)
