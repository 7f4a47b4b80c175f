"""A local day that is joined to a column of dates matches nothing.

Kind: wrong
Promise: a query gives the right answer or fails (docs/start/guarantees.md)
Takes: plain use
Trigger: a date or a column of dates beside a time in Oslo. The control casts that time to a date.
Cause: A date is midnight in UTC, where text and a bound date are the zone's.
"""

import rig
from rig import START, Case

LINES = [f"meter,id=a kwh={n * 10},kw=60 {START + n * 600}" for n in range(3 * 144 + 1)]
TABLES = ["CREATE TABLE holiday (day DATE PRIMARY KEY)", "INSERT INTO holiday VALUES ('2025-03-02'), ('9999-12-31')"]
CASES = []
for zone, first in ("Europe/Oslo", 1380), ("America/New_York", 1740):
    local, summary = f"tz(time, '{zone}')", "SELECT count(*), min(kwh) FROM"
    day = f"date_trunc('day', {local})"
    for rows in (
        f"meter JOIN holiday ON {day} = day",
        f"(SELECT kwh, {day} AS day FROM meter) m JOIN holiday USING (day)",
        f"meter WHERE {day} IN (SELECT day FROM holiday)",
        f"meter WHERE {day} IN (DATE '2025-03-02', DATE '2025-01-01')",
        f"meter WHERE {local} >= DATE '2025-03-02' AND {local} < DATE '2025-03-03' AND {local} < DATE '9999-12-31'",
    ):
        CASES.append(Case(rows, f"{summary} {rows}", f"{summary} meter WHERE {local}::date = '2025-03-02'", [(144, first)]))
rig.judge(LINES, CASES, TABLES)
