"""A step or a state over `JOIN tariff USING (hour)` holds the price of its last point through hours that have another.

Kind: wrong
Promise: "A price for each hour … is answered if … the tariff has each hour that the course crosses" (docs/use/historian.md); a query is right or fails
Takes: plain use
Shows: 3 runs of 3. 0.8.0 has it too. It had been refused since, until such joins were checked
Trigger: a device that reports on change runs at 10 kW all day, with points at 00:00 and 22:00. Hours 8 to 19 cost thrice as much. The control groups by hours first.
Cause: crates/sql/src/courses/timetable.rs checks that the table has each hour, and not that what is looked up stays the same between two points.
Siblings: a line between two points misses the prices between them too, in every build.
"""

import rig
from rig import HOUR, START, Case

LINES = [f"t,id=a kw=10 {START + hour * HOUR}" for hour in (0, 22)]
TABLES = [
    "CREATE TABLE tariff (hour BIGINT PRIMARY KEY, price BIGINT)",
    "INSERT INTO tariff SELECT value, CASE WHEN value BETWEEN 8 AND 19 THEN 3 ELSE 1 END FROM generate_series(0, 23)",
]
DAY, STEP = "WHERE time >= '2025-03-01' AND time < '2025-03-02' GROUP BY id", "integral({}, interval '1 hour', method => 'step')".format
JOINED = f"FROM (SELECT *, date_part('hour', time) AS hour FROM t) x JOIN tariff USING (hour) {DAY}"
GROUPED = f"FROM (SELECT date_part('hour', time) AS hour, {STEP('kw')} AS kwh FROM t {DAY}, 1) x JOIN tariff USING (hour)"
CALLS = (STEP("kw * price"), "sum(kwh * price)", 480), ("duration_in(price, 3) / 3600", "count(*) FILTER (WHERE price = 3)", 12)
rig.judge(LINES, [Case(call, f"SELECT {call} {JOINED}", f"SELECT {total} {GROUPED}", [(value,)], may_refuse=True) for call, total, value in CALLS], TABLES)
