"""`integral(kw * price)` over a join by `USING (hour)` gets 400, though the tariff has every hour.

Kind: outage
Promise: what 0.8.0 answered rightly stays answered
Takes: plain use
Trigger: such a join. The control computes the price by `CASE`.
Cause: Every join by a period was refused, since it may leave points out.
"""

import rig
from rig import START, Case

LINES = [f"meter,id=a kwh={n * 10},kw=60 {START + n * 600}" for n in range(3 * 144 + 1)]
HOURS = ", ".join(f"({hour}, {2 if hour == 8 else 1}, {1 if hour in (7, 17) else 'NULL'})" for hour in range(24))
TABLES = [
    "CREATE TABLE tariff (hour INT PRIMARY KEY, price DOUBLE, peak DOUBLE)",
    f"INSERT INTO tariff VALUES {HOURS}",
    "CREATE VIEW dated AS SELECT *, date_part('hour', time) AS hour FROM meter",
]
COST = "SELECT integral(kw * {}, interval '1 hour') FROM {} WHERE time >= '2025-03-02' AND time < '2025-03-03' {} GROUP BY id"
WHOLE = ["dated JOIN tariff USING (hour)", "tariff NATURAL JOIN dated", "dated LEFT JOIN tariff USING (hour)", "(SELECT * FROM dated JOIN tariff USING (hour))"]
CASES = [Case(rows, COST.format("price", rows, ""), COST.format("CASE hour WHEN 8 THEN 2 ELSE 1 END", "dated", ""), [(1500,)]) for rows in WHOLE]
PARTS = [("price", "dated JOIN (SELECT * FROM tariff WHERE peak = 1) USING (hour)", ""), ("peak", WHOLE[0], ""), ("price", WHOLE[3], "AND peak = 1")]
CASES += [Case(" ".join(part), COST.format(*part), COST.format(1, "dated", "AND hour IN (7, 17)"), [(120,)], may_refuse=True) for part in PARTS]
rig.judge(LINES, CASES, TABLES)
