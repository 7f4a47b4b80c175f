"""Energy by an asset's site gets 400 as "grouped by a field", under `kw BETWEEN -rated AND rated`. 0.8.0 answered rightly.

Kind: other
Promise: Conditions on fields "pick points", and a key counts as a field if a join finds it "by a field" (docs/use/historian.md). This one is found by a tag
Takes: plain use
Trigger: A join to the register by its primary key, and a check of a field against that row which is not one bare comparison. The control has `kw <= rated`.
Cause: `is_looked_up` (crates/sql/src/courses/trace.rs) takes every other such condition for a band, though the key leaves each device one row.
"""

import rig
from rig import START, Case

LINES = [f"meter,id=a kw=60 {START + n * 600}" for n in range(2 * 144 + 1)]
STATEMENTS = ["CREATE TABLE asset (id TEXT PRIMARY KEY, site TEXT, rated DOUBLE)", "INSERT INTO asset VALUES ('a', 'north', 100)"]
QUERY = """SELECT site, integral(kw, interval '1 hour') FROM meter m JOIN asset a ON a.id = m.id
    WHERE time >= '2025-03-01' AND time < '2025-03-02' AND ({}) GROUP BY site, m.id""".format
CHECKS = ["kw BETWEEN -rated AND rated", "rated IS NULL OR kw <= rated", "NOT kw > rated"]

rig.judge(LINES, [Case(check, QUERY(check), QUERY("kw <= rated"), [("north", 1440)]) for check in CHECKS], STATEMENTS)
