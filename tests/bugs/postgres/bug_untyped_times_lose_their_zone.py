"""A bound list of local days matches nothing, and a bound origin with an offset moves wall-clock buckets by an hour. 0.8.0 had both right.

Kind: wrong
Promise: Q42, text without an offset beside a zoned time is local; Q14, an origin with an offset is that instant (docs/use/sql.md); "Its offset counts"
    (docs/use/postgres.md)
Takes: plain use
Trigger: Values that are sent as text without a type, as by node-postgres. The control writes the same texts in the query.
Cause: `untyped` (crates/postgres/src/params/decode.rs) leaves one time beside a zoned one as text, but makes the items of a list instants in UTC.
    `argument_type` (params/places.rs) makes every origin a `timestamp`, so it is moved to UTC, and `date_bin_wallclock` reads that as local time.
Siblings: One value that meets `time` first and a zoned time later is no longer local beside the second.
"""

from finding import CONTROL
from rig import DB, column, connect, plant, report

START, LOCAL = 1740787200, "tz(time, 'Europe/Oslo')"
CASES = {
    "rows of two local days": (f"SELECT count(*) FROM turbine WHERE date_trunc('day', {LOCAL}) = ANY(%s)", "{2025-03-02,2025-03-03}", 48),
    "hour at which shifts begin": (
        f"SELECT DISTINCT date_part('hour', date_bin_wallclock(interval '1 day', {LOCAL}, %s)) FROM turbine",
        "2025-03-01T06:00:00.000+01:00",
        6,
    ),
}

faults = []
with plant() as cluster, connect(cluster) as link:
    assert cluster.write(DB, "\n".join(f"turbine,id=a kw=1 {(START + hour * 3600) * 10**9}" for hour in range(96))) == 204
    for name, (sql, value, expected) in CASES.items():
        got = column(link, sql % f"'{value}'") if CONTROL else column(link, sql, [value])
        if got != [expected]:
            faults.append(f"{name}: {got}, not {expected}")
report(faults, "both were right")
