"""A local time falls into two periods that adjoin, or into neither, if their ends are tested in different clauses.

Kind: wrong
Promise: a query gives the right answer or fails (docs/start/guarantees.md); what 0.8.0 answered rightly stays so
Takes: plain use
Trigger: one clause has a date, and another has a date that has met a time without a zone. The controls have dates at both ends.
    The figures are the same whichever clock both ends are read by. 0.8.0 counts each row once.
Cause: crates/sql/src/mend/local_days.rs chose a clock for each step of a plan.
"""

import rig
from rig import START, Case, kept

LINES = [f"meter,id=a kw=60 {START + n * 600}" for n in range(433)]
TABLES = [
    "CREATE TABLE tariff (valid_from DATE PRIMARY KEY, valid_to DATE)",
    "INSERT INTO tariff VALUES ('2025-02-01', '2025-03-02'), ('2025-03-02', NULL)",
]
FORMS = [
    "meter JOIN tariff ON {at} >= valid_from WHERE {at} < {end}",
    "meter JOIN tariff ON {at} < {end} WHERE {at} >= valid_from",
    "(SELECT time, {end} AS last FROM meter, tariff WHERE {at} >= valid_from) x WHERE {at} < last",
]
CASES = []
for zone in "Europe/Oslo", "America/New_York":
    for form in FORMS:
        sql, control = (f"SELECT count(*) FROM {form}".format(at=f"tz(time, '{zone}')", end=f"coalesce(valid_to, {it})") for it in ("now()", "current_date"))
        CASES.append(Case(sql, sql, control, [(433,)]))
OSLO = "tz(time, 'Europe/Oslo')"
DAY = f"SELECT count(*) FROM meter JOIN tariff ON {OSLO} < valid_to WHERE {OSLO} > TIMESTAMP '2025-01-01'"
CASES.append(kept("a bound that is made of no date leaves the days local", DAY, [(138,)]))
rig.judge(LINES, CASES, TABLES)
