"""A local time between `valid_from` and `coalesce(valid_to, now())` falls into two periods that adjoin, or into neither.

Kind: wrong
Promise: a query gives the right answer or fails (docs/start/guarantees.md); what 0.8.0 answered rightly stays so
Takes: plain use
Shows: 3 runs of 3. 0.8.0 counts each row once
Trigger: one end of a range is a date, and the other is a date that has met a time without a zone. The controls have dates at both ends.
    The figures are the same whichever clock both ends are read by.
Cause: crates/sql/src/mend/local_days.rs reads what is made of dates alone by the zone's clock, and leaves the other end in UTC.
Siblings: `least` and `greatest`, a calendar from `generate_series`, and `BETWEEN DATE … AND TIMESTAMP …`.
"""

import rig
from rig import START, Case

LINES = [f"meter,id=a kw=60 {START + n * 600}" for n in range(433)]
TABLES = [
    "CREATE TABLE tariff (valid_from DATE PRIMARY KEY, valid_to DATE)",
    "INSERT INTO tariff VALUES ('2025-02-01', '2025-03-02'), ('2025-03-02', NULL)",
]
DAYS = "generate_series(DATE '2025-02-27', DATE '2025-03-05', interval '1 day') g (day)"
CASES = []
for zone in "Europe/Oslo", "America/New_York":
    local = f"tz(time, '{zone}')"
    priced = f"SELECT count(*) FROM meter JOIN tariff ON {local} >= valid_from AND {local} < "
    for end in "coalesce(valid_to, now())", "coalesce(valid_to, TIMESTAMP '2100-01-01')", "least(valid_to, now())":
        CASES.append(Case(f"{end} in {zone}", priced + end, priced + "coalesce(valid_to, current_date)", [(433,)]))
    daily = f"SELECT count(*) FROM meter, {DAYS} WHERE {local} < day::date + 1 AND {local} >= day"
    CASES.append(Case(f"a calendar in {zone}", daily, daily + "::date", [(433,)]))
rig.judge(LINES, CASES, TABLES)
