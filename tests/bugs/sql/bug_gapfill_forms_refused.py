"""Right uses of gap filling are refused as misplaced, such as `locf` beside a subquery for the latest row.

Kind: other
Promise: Q12, Q11
Takes: plain use
Shows: always
Trigger: puts a fill beside a `LIMIT 1` subquery or a `lag` with a computed default, sorts by one, or takes DISTINCT ON of
    filled buckets. The control gets the same rows by filling in a subquery.
Expected: the rows.
Got: 400 for each: "locf must be applied to an aggregate in a query grouped by date_bin_gapfill", or the like, which it is.
Cause: crates/sql/src/gapfill/rewrite.rs:49 looks only through filters and windows under a projection. The rules in mend/subqueries.rs
    and mend/windows.rs run first, and put projections and joins between.
Siblings: `GROUP BY bucket, ROLLUP (id)`.
"""

from rig import HOUR, START, Case, judge

LINES = [f"t,id=a kw=1 {START}", f"t,id=a kw=3 {START + 2 * HOUR}", f"m,id=a wind=7 {START}"]
BIN = "date_bin_gapfill(interval '1 hour', time)"
ROWS = "FROM t WHERE time < '2025-03-01T04:00:00Z'"
FILLED = f"(SELECT id, {BIN} AS hour, avg(kw) AS mean, locf(avg(kw)) AS held, interpolate(avg(kw)) AS line {ROWS} GROUP BY id, hour) t"
LATEST = "(SELECT wind FROM m WHERE m.id = t.id ORDER BY m.time DESC LIMIT 1)"


def case(name: str, sql: str, control: str, rows: list, order: str = "") -> Case:
    return Case(name, sql, f"SELECT {control} FROM {FILLED} {order}", rows, in_order=bool(order))


judge(
    LINES,
    [
        case("beside a subquery", f"SELECT locf(avg(kw)), {LATEST} {ROWS} GROUP BY id, {BIN}", f"held, {LATEST}", [(1, 7), (1, 7), (3, 7), (3, 7)]),
        case(
            "beside lag",
            f"SELECT locf(avg(kw)), lag(avg(kw), 1, avg(kw)) OVER (ORDER BY {BIN}) {ROWS} GROUP BY {BIN}",
            "held, lag(mean, 1, mean) OVER (ORDER BY hour)",
            [(1, 1), (1, 1), (3, None), (3, 3)],
        ),
        case(
            "sorted by a fill",
            f"SELECT extract(hour FROM {BIN}) {ROWS} GROUP BY {BIN} ORDER BY interpolate(selector_last(kw, time)['value']) DESC NULLS LAST",
            "extract(hour FROM hour)",
            [(2,), (1,), (0,), (3,)],
            "ORDER BY line DESC NULLS LAST",
        ),
        case(
            "DISTINCT ON",
            f"SELECT DISTINCT ON (id) id, extract(hour FROM {BIN}), avg(kw) {ROWS} GROUP BY id, {BIN} ORDER BY id, {BIN} DESC",
            "DISTINCT ON (id) id, extract(hour FROM hour), mean",
            [("a", 3, None)],
            "ORDER BY id, hour DESC",
        ),
    ],
)
