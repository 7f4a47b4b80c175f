"""`now() AT TIME ZONE 'Asia/Tokyo'` is nine hours ago, and a `timestamptz` is moved likewise, so "today, local time" is the wrong day.

Kind: wrong
Promise: Q9, Q14
Takes: plain use
Shows: always
Trigger: applies `AT TIME ZONE` to `now()`, and to a `timestamptz` that names its offset. The control uses `tz(…)`.
Expected: the zone's clock at that instant, as in PostgreSQL and DuckDB, or a refusal.
Got: UTC's clock with the zone's offset on it. The hour of `now() AT TIME ZONE 'Asia/Tokyo'` is UTC's hour, and
    `timestamptz '2025-02-28T20:00:00Z' AT TIME ZONE 'Asia/Tokyo'` is 20:00 on the 28th, where Tokyo has 05:00 on the 1st.
Cause: crates/sql/src/general/mod.rs:45 sets no default zone, so `now()` and `timestamptz` have the type of a time without a zone.
    crates/sql/src/mend/times.rs:94 then takes them for local times, which is right only for a plain `timestamp`.
Siblings: `current_timestamp`, and `time::timestamptz AT TIME ZONE …`.
Note: A plain `timestamp` must still be read as the zone's local time, as crates/sql/tests/sql/answers.rs:107 and CHANGELOG.md have it.
"""

from rig import START, Case, judge, kept

AT = "timestamptz '2025-02-28T20:00:00Z'"


def case(name: str, sql: str, time: str, rows: list) -> Case:
    return Case(name, sql.format(f"({time} AT TIME ZONE 'Asia/Tokyo')"), sql.format(f"tz({time}, 'Asia/Tokyo')"), rows, may_refuse=True)


judge(
    [f"t kw=1 {START}"],
    [
        case("hour of now()", "SELECT (extract(hour FROM {}) - extract(hour FROM tz(now(), 'UTC')) + 24) % 24", "now()", [(9,)]),
        case("hour of a timestamptz", "SELECT extract(hour FROM {})", AT, [(5,)]),
        case("local day of a timestamptz", "SELECT extract(day FROM date_trunc('day', {}))", AT, [(1,)]),
        case("time cast to timestamptz", "SELECT extract(hour FROM {}) FROM t", "time::timestamptz", [(9,)]),
        kept("a plain timestamp is local", "SELECT count(*) FROM t WHERE time = timestamp '2025-03-01T09:00:00' AT TIME ZONE 'Asia/Tokyo'", [(1,)]),
    ],
)
