"""Wall-clock buckets start at the wrong hour if their origin names its offset: shifts from `06:00+01:00` start at 05:00.

Kind: wrong
Promise: Q14
Takes: plain use
Shows: always
Trigger: gives `date_bin_wallclock` an origin with an offset, or one in the buckets' own zone. The control gives the bare local time.
Expected: buckets that start at 06:00 in Oslo, which the origin is both as an instant and as written, or a refusal.
Got: buckets that start at 05:00 in Oslo, and the 24 hourly rows are divided 4 and 20 in place of 5 and 19.
Cause: crates/sql/src/functions/time.rs:40 casts the origin to a time without a zone, which gives UTC's clock, and
    crates/sql/src/functions/buckets.rs:25 reads that as the zone's clock.
Siblings: `date_bin_wallclock_gapfill`, at crates/sql/src/gapfill/rewrite.rs:150.
Note: An origin that ends in `Z`, as is usual for `date_bin`, is now taken as written, as a local time. Reading it as an instant would move such days
    off midnight.
"""

from rig import HOUR, START, Case, judge


def case(name: str, function: str, origin: str) -> Case:
    sql = (
        f"SELECT extract(hour FROM shift), n FROM (SELECT {function}(interval '1 day', tz(time, 'Europe/Oslo'), {{}}) AS shift, "
        "count(*) AS n FROM t GROUP BY shift)"
    )
    return Case(name, sql.format(origin), sql.format("'2025-01-01T06:00:00'"), [(6, 5), (6, 19)], may_refuse=True)


judge(
    [f"t kw=1 {START + HOUR * n}" for n in range(24)],
    [
        case("text with an offset", "date_bin_wallclock", "'2025-01-01T06:00:00+01:00'"),
        case("a time in the zone", "date_bin_wallclock", "timestamp '2025-01-01T06:00:00' AT TIME ZONE 'Europe/Oslo'"),
        case("with gaps filled", "date_bin_wallclock_gapfill", "'2025-01-01T06:00:00+01:00'"),
    ],
)
