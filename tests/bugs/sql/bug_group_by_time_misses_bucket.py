"""`GROUP BY time` groups by the raw time, with a row for each reading, for many ways of writing a bucket that is named `time`.

Kind: wrong
Promise: Q9
Takes: plain use
Shows: always
Trigger: names a bucket `time`, and groups by that in ROLLUP or parentheses, or wraps the bucket in a form that the rule does not list.
    The control names the bucket `b`.
Expected: 2 rows for two days of hourly readings, and one more with ROLLUP.
Got: 48 rows, or 49, each with a count of 1.
Cause: crates/sql/src/parse/names.rs:83 replaces only bare names at the top of GROUP BY, and :101 knows a fixed list of forms.
    Everything else silently means the table's column.
Siblings: `HAVING time > …` and `OVER (ORDER BY time)` beside such a bucket are refused.
Note: PostgreSQL and DuckDB take the table's column for every alias, and docs/use/sql.md departs from that only for buckets. So do not let every alias win.
"""

from rig import HOUR, START, Case, judge, kept

BIN = "date_bin(interval '1 day', time)"


def case(name: str, bucket: str, key: str = "{}", more: tuple = ()) -> Case:
    def sql(alias: str) -> str:
        return f"SELECT n FROM (SELECT {bucket} AS {alias}, count(*) AS n FROM t GROUP BY {key.format(alias)})"

    return Case(name, sql("time"), sql("b"), [(24,), (24,), *more])


judge(
    [f"t kw=1 {START + HOUR * n}" for n in range(48)],
    [
        case("ROLLUP", BIN, "ROLLUP ({})", ((48,),)),
        case("GROUPING SETS", BIN, "GROUPING SETS (({}))"),
        case("parentheses", BIN, "({})"),
        case("seconds of a bucket", f"extract(epoch FROM {BIN})"),
        case("milliseconds of a bucket", f"to_unixtime({BIN}) * 1000"),
        case("middle of a bucket", f"{BIN} + interval '1 day' / 2"),
        case("interval first", f"interval '1 day' + {BIN}"),
        case("date in a zone", "tz(time, 'UTC')::date"),
        case("to_date", "to_date(time)"),
        kept("an alias that is no bucket", "SELECT count(*) FROM (SELECT extract(hour FROM time) AS time, count(*) FROM t GROUP BY time)", [(48,)]),
        kept("the table's column by its full name", f"SELECT count(*) FROM (SELECT {BIN} AS time, count(*) FROM t GROUP BY t.time)", [(48,)]),
    ],
)
