"""`locf` and `interpolate` overwrite values that are not NULL in an empty bucket, so an hour without readings shows a count, or "up".

Kind: other
Promise: Q12
Takes: plain use
Shows: always
Trigger: applies them to `count(*)`, `coalesce(sum(kw), 0)` or a CASE, over an empty hour between two full ones. The control leaves them out.
Expected: the same as without them, since counts are 0 there and both functions only replace NULL, or a refusal.
Got: a count of 2 and of 3, a sum of 2 and "up" for the empty hour, in the same row in which `count(*)` is 0.
Cause: crates/sql/src/gapfill/rewrite.rs:131 computes the argument before the empty buckets are added, so it is NULL in all of them.
Siblings: none seen.
"""

from rig import HOUR, START, Case, judge

LINES = [f"t kw=1 {START + n}" for n in range(2)] + [f"t kw=1 {START + 2 * HOUR + n}" for n in range(4)]
SQL = "SELECT v FROM (SELECT date_bin_gapfill(interval '1 hour', time) AS hour, {} AS v FROM t GROUP BY hour) ORDER BY hour"


def case(function: str, value: str, values: list) -> Case:
    call = f"{function}({value})"
    return Case(call, SQL.format(call), SQL.format(value), [(value,) for value in values], in_order=True)


judge(
    LINES,
    [
        case("locf", "count(*)", [2, 0, 4]),
        case("interpolate", "count(*)", [2, 0, 4]),
        case("locf", "coalesce(sum(kw), 0)", [2, 0, 4]),
        case("locf", "CASE WHEN avg(kw) IS NULL THEN 'down' ELSE 'up' END", ["up", "down", "up"]),
    ],
)
