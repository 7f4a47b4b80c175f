"""Gap filling silently stops at the first and last reading, and hides an outage at either end, for many ways of writing the bounds.

Kind: wrong
Promise: Q12
Takes: plain use
Shows: always
Trigger: asks for 10 hours, of which only the 4th and 6th have a reading, with the bounds or the time in a less plain form. The control
    has `time >= … AND time < …` on the column itself.
Expected: 10 buckets, since they "run between the bounds on time in WHERE, also in the subqueries, unions and joins". A refusal will do
    only for the forms that those words do not cover.
Got: 3 buckets for each query.
Cause: crates/sql/src/gapfill/bounds.rs:19 follows the time only through columns, `tz` and `coalesce`, and :51 only through AND and OR of
    comparisons with constants, before constants are folded. It does not know that the keys of a join are equal. Where it
    finds nothing it says "no bound".
Siblings: none seen.
Note: The case gapfill-ignores-the-time-bounds-of-a-joined-table in sql-answers.json must stay as it is. Another table's bounds count only if the join
    makes the two times equal.
"""

from rig import HOUR, START, Case, judge, kept

LINES = [f"{table} {field}=1 {START + HOUR * n}" for table, field in (("t", "kw"), ("m", "wind")) for n in (3, 5)]
FROM, TO = "'2025-03-01T00:00:00Z'", "'2025-03-01T10:00:00Z'"


def within(time: str = "time") -> str:
    return f"{time} >= {FROM} AND {time} < {TO}"


def buckets(rows: str, time: str = "time", function: str = "date_bin_gapfill") -> str:
    return f"SELECT count(*) FROM (SELECT {function}(interval '1 hour', {time}) AS hour, count(*) AS n FROM {rows} GROUP BY hour)"


def case(name: str, *form: str, may_refuse: bool = False) -> Case:
    return Case(name, buckets(*form), buckets(f"t WHERE {within()}"), [(10,)], may_refuse=may_refuse)


judge(
    LINES,
    [
        case("finer buckets in a subquery", f"(SELECT date_bin(interval '1 minute', time) AS time, avg(kw) FROM t WHERE {within()} GROUP BY 1) q"),
        case("left join, bounds on the left table", f"t LEFT JOIN m USING (time) WHERE {within('t.time')}"),
        case("left join, bounds on the key", f"t LEFT JOIN m USING (time) WHERE {within()}", "t.time"),
        case("inner join, bounds on the other table", f"t JOIN m ON t.time = m.time WHERE {within('m.time')}", "t.time", may_refuse=True),
        case("optional bounds", f"t WHERE ({FROM} IS NULL OR time >= {FROM}) AND ({TO} IS NULL OR time < {TO})"),
        case("NOT", f"t WHERE NOT (time < {FROM} OR time >= {TO})"),
        case(
            "bounds from subqueries",
            "t WHERE time >= (SELECT min(time) - interval '3 hours' FROM m) AND time < (SELECT max(time) + interval '5 hours' FROM m)",
            may_refuse=True,
        ),
        case("shifted time", f"t WHERE {within()}", "time + interval '1 hour'", may_refuse=True),
        case("cast time", f"t WHERE {within()}", "time::timestamptz"),
        case(
            "zoned column of a subquery",
            f"(SELECT tz(time, 'Europe/Oslo') AS at FROM t) q WHERE at >= timestamp {FROM} AND at < timestamp {TO}",
            "at",
            "date_bin_wallclock_gapfill",
        ),
        kept("no bounds", buckets("t"), [(3,)]),
        kept("bounds on a table that is not joined by time", buckets(f"t JOIN m ON t.kw = m.wind WHERE {within('m.time')}", "t.time"), [(3,)]),
    ],
)
