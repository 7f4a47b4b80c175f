"""A local day that is joined to a column of dates matches nothing.

Kind: wrong
Promise: a query gives the right answer or fails (docs/guarantees.md)
Takes: plain use
Trigger: a date or a column of dates beside a time in Oslo. The control casts that time to a date.
Cause: A date is midnight in UTC, where text and a bound date are the zone's.
"""

import rig
from rig import START, Case

LINES = [f"meter,id=a kwh={n * 10},kw=60 {START + n * 600}" for n in range(3 * 144 + 1)]
TABLES = ["CREATE TABLE holiday (day DATE PRIMARY KEY)", "INSERT INTO holiday VALUES ('2025-03-02'), ('9999-12-31')"]
TABLES.append("CREATE VIEW spans AS SELECT day, day + interval '24 hours' AS until FROM holiday WHERE day < '2100-01-01'")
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
        f"meter JOIN holiday ON {local} >= day AND {local} < day + interval '24 hours' WHERE day < '2100-01-01'",
        f"meter JOIN spans ON {local} >= day AND {local} < until",
        f"meter WHERE EXISTS (SELECT 1 FROM spans WHERE {local} >= day AND {local} < until)",
        f"spans, LATERAL (SELECT kwh FROM meter WHERE {local} >= day AND {local} < until) m",
        f"meter, spans WHERE {local} BETWEEN date_trunc('month', day) + interval '1 day' AND day + TIME '23:59'",
        f"meter, spans WHERE {local} - day BETWEEN interval '0 hours' AND interval '1439 minutes'",
    ):
        CASES.append(Case(rows, f"{summary} {rows}", f"{summary} meter WHERE {local}::date = '2025-03-02'", [(144, first)]))
rig.judge(LINES, CASES, TABLES)
