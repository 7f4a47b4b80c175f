"""A subquery that is matched by `time::date`, such as "the same day's average", is computed for each instant, and multiplies the outer rows.

Kind: wrong
Promise: Q1
Takes: plain use
Shows: always
Trigger: correlates an aggregating or DISTINCT subquery by `b.time::date = a.time::date`. The control takes the date in an inner subquery.
Expected: one value for each outer row, over the whole day, or a refusal.
Got: 6 readings with their day's average come back as 18 rows, each with a single reading as the average. "The day's peak" gives
    all 6 readings, and `EXISTS (… HAVING count(*) = 3)` none.
Cause: DataFusion's decorrelation (`can_pullup_over_aggregation` in datafusion-optimizer's decorrelate.rs) accepts any cast of a column,
    and then groups by the column without the cast. crates/sql/src/mend/mod.rs:63 has no rule that mends or refuses it.
Siblings: any cast that merges values, such as `kw::int`. A LATERAL `SELECT DISTINCT` under an inequality repeats rows too (last case).
"""

from rig import DAY, HOUR, START, Case, judge

LINES = [f"t kw={10 * day + kw} {START + DAY * day + HOUR * kw}" for day in (0, 1) for kw in (1, 2, 6)]
DAYS = "(SELECT kw, time::date AS day FROM t)"


def case(name: str, sql: str, rows: list) -> Case:
    trigger = sql.format("t b WHERE b.time::date = a.time::date")
    return Case(name, trigger, sql.format(f"{DAYS} b WHERE b.day = a.day").replace("FROM t a", f"FROM {DAYS} a"), rows, may_refuse=True)


judge(
    LINES,
    [
        case("day's average", "SELECT kw, (SELECT avg(kw) FROM {}) FROM t a", [(1, 3), (2, 3), (6, 3), (11, 13), (12, 13), (16, 13)]),
        case("day's peak", "SELECT kw FROM t a WHERE kw = (SELECT max(kw) FROM {})", [(6,), (16,)]),
        case("above the day's average", "SELECT kw FROM t a WHERE kw > (SELECT avg(kw) FROM {})", [(6,), (16,)]),
        case("days with three readings", "SELECT count(*) FROM t a WHERE EXISTS (SELECT 1 FROM {} HAVING count(*) = 3)", [(6,)]),
        case("lateral", "SELECT n FROM t a, LATERAL (SELECT count(*) AS n FROM {}) x WHERE kw = 1", [(3,)]),
        Case(
            "lateral DISTINCT",
            "SELECT x.high FROM t a, LATERAL (SELECT DISTINCT kw > 10 AS high FROM t b WHERE b.time < a.time) x WHERE a.kw = 16",
            "SELECT DISTINCT b.kw > 10 FROM t a JOIN t b ON b.time < a.time WHERE a.kw = 16",
            [("false",), ("true",)],
            may_refuse=True,
        ),
    ],
)
