"""A fraction of a second that is added to `from_unixtime(…)` is dropped, so a range around an event has the wrong rows.

Kind: wrong
Promise: Q9, Q1
Takes: plain use
Shows: always
Trigger: the bounds are `from_unixtime(n)` or `to_timestamp_seconds(n)`, plus and minus 200 ms. The control uses `to_timestamp(n)`.
Expected: the three readings within 200 ms of the event, and the time with its fraction.
Got: the readings from a whole second before the event up to the event itself, and the time without the fraction.
Cause: those functions give a time in whole seconds, and Arrow cuts the sum with an interval to the time's unit. `date_plus_hours` in
    crates/sql/src/mend/times.rs widens a date for this, but no time of a coarser unit than nanoseconds.
Siblings: `to_timestamp_millis` with microseconds, and `date_bin` of such a time with a width that is not whole seconds.
"""

from rig import START, Case, judge

RANGE = "SELECT ms FROM t WHERE time BETWEEN {0}({1}) - interval '200 milliseconds' AND {0}({1}) + interval '200 milliseconds'"
SUM = "SELECT {0}({1}) + interval '500 milliseconds'"
# The rig writes whole seconds, so the finer times are computed.
READINGS = "WITH t AS (SELECT ms, time + ms * interval '1 millisecond' AS time FROM readings) "


def case(function: str, sql: str, rows: list) -> Case:
    return Case(f"{function}: {sql[:20]}", sql.format(function, START), sql.format("to_timestamp", START), rows)


judge(
    [f"readings,at={ms} ms={ms}i {START}" for ms in (-900, -100, 0, 100, 900)],
    [
        case("from_unixtime", READINGS + RANGE, [(-100,), (0,), (100,)]),
        case("to_timestamp_seconds", READINGS + RANGE, [(-100,), (0,), (100,)]),
        case("from_unixtime", SUM, [("2025-03-01T00:00:00.500",)]),
    ],
)
