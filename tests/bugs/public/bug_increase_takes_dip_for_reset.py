"""A counter near a million that dips by 0.001 is taken to have begun again from zero, so `increase` gives a million too much.

Kind: wrong
Promise: Q2 (against Q13)
Takes: plain use
Shows: always
Trigger: the readings 1,000,000, 1,000,001, 1,000,000.999 and 1,000,002, as rounding in a gateway makes them. The control leaves out the third.
Expected: 2, to two decimals. A counter that does begin again, falling from 1,000,001 to 3, must still count from zero.
Got: 1,000,003.
Cause: crates/scan/src/course.rs:47 takes any fall, however small, for a restart.
Siblings: Rollups store that sum of restarts, so theirs stays wrong after the raw rows have expired.
Note: docs/use/sql.md describes today's answer. Whatever tells a dip from a restart must give one answer however the points are cut into stretches.
"""

from rigs import rig_of

sql = rig_of("sql")
READINGS = {"dips": [1_000_000, 1_000_001, 1_000_000.999, 1_000_002], "restarts": [1_000_000, 1_000_001, 3, 5]}


def rise(meter: str, condition: str = "") -> str:
    return f"SELECT round(increase(kwh), 2) FROM meter WHERE id = '{meter}' {condition}"


sql.judge(
    [f"meter,id={meter} kwh={kwh} {sql.START + n}" for meter, readings in READINGS.items() for n, kwh in enumerate(readings)],
    [
        sql.Case("a dip", rise("dips"), rise("dips", "AND time <> '2025-03-01T00:00:02Z'"), [(2,)]),
        sql.kept("a restart", rise("restarts"), [(6,)]),
    ],
)
