"""Text that bounds plain `time` is read as local time if the other bound is in a zone, so the range is off by the zone's offset.

Kind: wrong
Promise: Q9
Takes: plain use
Shows: always
Trigger: gives plain `time` one bound in a zone and one as text without an offset, by BETWEEN and by IN. The control writes
    `timestamp` before the same text.
Expected: "A time without a zone is in UTC", so the same rows either way, as when the two comparisons are written out.
Got: of 24 hourly rows, `time BETWEEN '2025-03-01T12:00:00' AND tz(now(), 'Asia/Tokyo')` counts 21 and not 12. `IN` and the
    default of `lag` are off by 9 hours too.
Cause: crates/sql/src/mend/times.rs:81 mends only casts from a time to a zoned time. Coercion gives all operands of BETWEEN and IN
    the zoned type, and Arrow then reads the text as that zone's local time.
Siblings: the constant default of `lag` and `lead` is cast inside DataFusion, so it is local time even after `timestamp` (third case).
Note: Text that is compared with a time in a zone must stay that zone's local time, as crates/sql/tests/sql/answers.rs:106 has it.
    So do not read all text as UTC.
"""

from rig import HOUR, START, Case, judge, kept

LINES = [f"t kw={n} {START + HOUR * n}" for n in range(24)]
NOON, LOCAL = "'2025-03-01T12:00:00'", "tz(time, 'Asia/Tokyo')"


def case(name: str, sql: str, value: int) -> Case:
    return Case(name, sql.format(NOON), sql.format(f"timestamp {NOON}"), [(value,)])


judge(
    LINES,
    [
        case("between text and a zoned bound", "SELECT count(*) FROM t WHERE time BETWEEN {} AND tz(now(), 'Asia/Tokyo')", 12),
        case("list of text and a zoned time", "SELECT kw FROM t WHERE time IN ({}, tz(now(), 'Asia/Tokyo'))", 12),
        Case(
            "default of lag",
            f"SELECT to_unixtime(lag({LOCAL}, 1, timestamp {NOON}) OVER (ORDER BY time)) - {START} FROM t WHERE kw = 0",
            f"SELECT to_unixtime(coalesce(lag({LOCAL}) OVER (ORDER BY time), timestamp {NOON})) - {START} FROM t WHERE kw = 0",
            [(12 * HOUR,)],
            may_refuse=True,
        ),
        kept("text against a zoned time is local", f"SELECT count(*) FROM t WHERE {LOCAL} >= {NOON}", [(21,)]),
    ],
)
