"""`increase` over a join by `USING (hour)` counts the hours that the table lacks, if the device has no point in them.

Kind: wrong
Promise: "periods from a join" get 400 (docs/use/historian.md)
Takes: a rare combination
Trigger: points at 00:00 and 03:00, and a table of just those hours. The control names them in `WHERE`. 0.8.0 has this too.
Cause: crates/sql/src/courses/covered.rs checks that each point finds a period, and not the time between them.
"""

import rig
from rig import START, Case

TABLES = ["CREATE TABLE shift (hour BIGINT PRIMARY KEY)", "INSERT INTO shift VALUES (0), (3)"]
QUERY = "SELECT increase(kwh) FROM (SELECT *, date_part('hour', time) AS hour FROM t) x {} GROUP BY id".format
CASE = Case("two hours", QUERY("JOIN shift USING (hour)"), QUERY("WHERE hour IN (0, 3)"), [(60,)], may_refuse=True)
rig.judge([f"t,id=a kwh=0 {START}", f"t,id=a kwh=180 {START + 10800}"], [CASE], TABLES)
