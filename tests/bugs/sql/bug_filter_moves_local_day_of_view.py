"""A condition on a view of one local day moves that view to UTC's day, so it gives rows that the view does not have.

Kind: wrong
Promise: a query gives the right answer or fails (docs/start/guarantees.md). A date beside a time in a zone is that zone's midnight (docs/use/sql.md).
Takes: plain use
Shows: every time. 0.8.0 read every date in UTC, so its view had the same rows for all readers.
Trigger: another step of the query compares a time in a zone with a date plus some hours, or with `date_trunc` of a date. The control
    writes that bound as a text with an offset.
Cause: `on_one_clock` (crates/sql/src/mend/local_days.rs) has one `Clocks` for the whole plan. One end in UTC takes every date that ends a
    range there: also those of a range that has both of its ends, of a stored view, and of another branch of a union.
Siblings: `count(*) FILTER (WHERE …)` in the select list changes the rows that `WHERE` keeps, and so the other figures beside it.
"""

from rig import HOUR, START, Case, judge

LOCAL = "tz(time, 'Asia/Tokyo')"
DAY = f"SELECT * FROM t WHERE {LOCAL} >= DATE '2025-03-02' AND {LOCAL} < DATE '2025-03-03'"
# Tokyo's 2 March has the hours 15 to 38, and each bound is far from those by any clock.
FIGURES = "count(*), min(n), max(n)"


def case(name: str, sql: str, rows: list[tuple[int, ...]]) -> Case:
    return Case(name, sql.format("DATE '2025-03-09' + INTERVAL '6 hours'"), sql.format("'2025-03-09T06:00:00+09:00'"), rows, may_refuse=True)


judge(
    [f"t,id=a n={hour}i {START + hour * HOUR}" for hour in range(72)],
    [
        case("filter", f"WITH day AS ({DAY}) SELECT {FIGURES} FROM day WHERE {LOCAL} < {{}}", [(24, 15, 38)]),
        case("select list", f"SELECT {FIGURES}, count(*) FILTER (WHERE {LOCAL} < {{}}) FROM ({DAY})", [(24, 15, 38, 24)]),
        case("union", f"SELECT {FIGURES} FROM ({DAY}) UNION ALL SELECT {FIGURES} FROM t WHERE {LOCAL} < {{}}", [(24, 15, 38), (72, 0, 71)]),
    ],
)
